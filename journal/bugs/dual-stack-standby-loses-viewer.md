# A standby wrote to an IPv4 viewer from its IPv6 socket

**Found by** the `site` tester, a model (`dual-stack-standby-loses-viewer.py`).

**How it showed.** At a site with viewers of both families, one that never checks in heard nothing from the new owner in 40 s, and held a group that was no longer sent.

**Cause.** The way to a briefed viewer was made with `replyPort()`, which is the socket of the datagram that is being handled. A brief is no datagram, so it got whichever socket had been read last.

**Fix.** A briefed address gets the port itself, which is bound to every address, and the kernel picks the source. Viewers accept datagrams from any address. `replyPort()` is now called only while a datagram is handled.

**Test.** `ViewerUdpPortTest.aBriefedViewerIsNotWrittenToFromTheSocketThatWasReadLast`. The fix costs nothing.
