# A slow disk delivers a move after its deadline

**Open.** It was found by reading. The forwarder checks an install's deadline as it accepts it, and delivers it once it is saved, however late that is.

**The attempt.** The forwarder looked at the deadline again after the write, and took a late install back as `EXPIRED`, as it does one that a switch refuses. The bug's test then passed.
But everything that was accepted behind that install goes with it, and waits for further writes of the same slow disk. `SlowSyncTest.soDoesACutBehindASlowForwarder` failed, since requests waited too long. By reading, a cut in that queue would be delayed too, and a restart before the next write would still deliver the move. So it was not kept.

**A second attempt** went the other way (the commit "Give up on the forwarder's disk at the deadline of a move that waits for it"). The forwarder already delivers from memory once its disk has hung for 5 s, so it now did that as soon as a waiting move's deadline came. The bug's test passed.
But a deadline can be little over a second away, and a move may wait for two syncs. `SlowSyncTest.soDoesACutBehindASlowForwarder`, whose disk is merely slow, failed on the time of a link's cut. By reading, a forwarder in that state refuses early cuts and raises a critical alarm, and a restart finds an old disk, which can exceed a budget. That is worse than a late move, so it was reverted.

**What is left to choose.** Once a write has outlasted its move's deadline, the move is delivered late, or unsaved, or not at all. The two attempts were the second and third. The delay is bounded by the 5 s after which a write counts as hung. This is no proof that a better way to take one move back does not exist.

**Test.** `ClocksTest.aSlowDiskDeliversNoRaiseAfterItsDeadline`, an expected failure.
