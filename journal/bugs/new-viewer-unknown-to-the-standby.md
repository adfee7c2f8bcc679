# A viewer that had just joined heard of a standby's cut a second late

**Found by** `AgentFailoverTest`, which failed with an early state of [the blind store](../blind-store.md): one viewer heard of a cut after 711 ms. It had joined 256 ms before its owner died. The store had only shifted the run's timing.

**Cause.** A standby can reach only a viewer that has checked in. The client booked a check-in only when it took a measurement, once a second, so the two times added up to that second. The test's fleet has a join every 9 s, and seldom met the gap.

**How it showed** with 20 joins a second at each site, and the owner killed 5 ms before a cut. These are the slowest viewers of four seeds, in simulated ms.

| 0.7.0 | Mended |
|---|---|
| 1,621; 482; 1,392; 1,421 | 22; 22; 1.4; 1.5 |

**Fix.** The client books a check-in as soon as it is told of a new standby. That still waits up to 50 ms for a slot that the site's viewers share, so a shorter gap is left.

**Test.** `AgentFailoverTest.viewersThatJoinedJustBeforeTheOwnerFailedHearOfTheStandbysCut`.
