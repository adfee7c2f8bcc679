# A slow disk delivers a move after its deadline

**Open.** It was found by reading. The forwarder checks an install's deadline as it accepts it, and delivers it once it is saved, however late that is.

**The attempt.** The forwarder looked at the deadline again after the write, and took a late install back as `EXPIRED`, as it does one that a switch refuses. The bug's test then passed.
But everything that was accepted behind that install goes with it, and waits for further writes of the same slow disk. `SlowSyncTest.soDoesACutBehindASlowForwarder` failed, since requests waited too long. By reading, a cut in that queue would be delayed too, and a restart before the next write would still deliver the move. So it was not kept.

**Test.** `ClocksTest.aSlowDiskDeliversNoRaiseAfterItsDeadline`, an expected failure.
