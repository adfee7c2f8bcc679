# An agent could make a controller buffer 64 MiB on each link

**Found by** a model that listed the limits of [the controllers' log](../controllers-keep-the-log.md). Nobody had shown it on real processes.

**Cause.** A site's limits applied only once a frame was whole, and any link took a frame of 64 MiB.

**Fix.** The site port's links are [paced](../paced-links.md). It takes 256 KiB in a whole frame, 10 MiB in pieces, and 32 MiB of unfinished frames over all the links of one certificate's name. An agent ends a batch at 16 KiB, so only a single message is ever larger.

**Left.** An agent's links are still not counted. Each can hold 256 KiB beside its socket's buffer, and up to 32 MiB that it has been sent and does not read.

**Tests.** `PacedLinkTest` has the limits for pieces, and `RealPlatformTest.aPacedPortTakesALargeFrameOnlyInPieces` the one for whole frames.
