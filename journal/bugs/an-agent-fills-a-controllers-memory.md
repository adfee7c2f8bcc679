# An agent could make a controller buffer 64 MiB on each link

**Found by** a model that listed the limits of [the controllers' log](../controllers-keep-the-log.md). Nobody had shown it on real processes.

**Cause.** A site's limits applied only once a frame was whole, and any link took a frame of 64 MiB.

**Fix.** The site port's links are [paced](../paced-links.md). It takes 256 KiB in a whole frame, 10 MiB in pieces, and 32 MiB of unfinished frames over all the links of one certificate's name. An agent ends a batch at 16 KiB, so only a single message is ever larger.

Each link can still hold 256 KiB, a file, and up to 32 MiB that it has been sent and does not read. So `LinkQuota` counts them by the certificate's name: 64, and 8 for each of its sites in the network. A fixed number would not do, since one certificate may serve a whole fleet. The newest link is refused, since a dead one is dropped after 10 s anyway. `ManyLinksTest` shows it.

**Tests.** `PacedLinkTest` has the limits for pieces, and `RealPlatformTest.aPacedPortTakesALargeFrameOnlyInPieces` the one for whole frames.
