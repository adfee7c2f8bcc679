# Late bytes in the simulated network

A tester found on real sockets that the last bytes of a closed link can arrive after its successor's first. The simulator had never shown that: once a partition healed, every stalled link went on within 50 ms, before most nodes had dialled again.

A link that its sender has closed now waits for up to as long again as its oldest frame has been stalled, and at most 10 s, as a kernel's backoff does. Open links, and a close with no frame before it, are as quick as before.

With that, 250 seeds of the default mix found nothing. `WorldTest.aNewLinkOvertakesTheLastBytesOfOneThatWasClosedInAPartition` shows the order.
