# The relay took its machine's faults for the line's loss, and missed the real loss

**Found by** the `boxes` tester, a model, with `box-dark-after-host-address-changes.py` and `shaped-line-loss-is-unseen.py`. A model that read the release against specifications added the send buffer.

**How it showed.** After a change of the machine's address, or on an MTU of 1,300, a box got nothing while the site was `ok`. A large key frame was cut short though the queue had room. Behind `tbf` a box lost 44% and was "at its goal".

**Cause.** The result of `send` stood for what the port's queue did. It also fails for a stale source address, a small MTU and a full socket buffer. It succeeds when a queue drops part of a batch, or drops at its head.

**Fix.** Only `EAGAIN` and `ENOBUFS` are loss. After any other error `LineStream` opens its socket again, and packs for the MTU that it then finds. An error that lasts 2 s makes the box dark, with the cause in the alarm `relay`. The socket asks for 2 MiB of buffer. `QueueDrops` reads each port's top qdisc every second, and a stream reports the greater of the two losses.

**Cost.** A qdisc counts the drops of all traffic, so a download that loses much in a class of its own is held against the box. The kernel caps the buffer at twice `wmem_max`.

**Test.** `BridgeLinesIT`, `UnusualBoxesTest.aBoxToWhichNothingCanBeSentIsDarkWithTheCause` and `SiteRelaysTest.boxesToWhichTheRelayCannotSendAreDark`.
