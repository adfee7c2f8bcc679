# A withdrawn cut came back for good after a recovery

**Found by** seed 5255 of the simulation's `tree` mix. It needs no tree.

**How it showed.** Two controllers lost their disks, and the third came back with an old one. Two sites then kept to a cut whose withdrawal had been answered `in_force`, until the run ended.

**Cause.** A recovered shard serves before [the generation](../generations.md) has been committed, by 35 ms in that run. Claims and appends waited for it, but declarations did not.
Fourteen calls had queued up, among them a repeat of the cut. They took the log's revision past the site's, and the leader sent it to the old owner, which took it as the newer.
The site's table then lacked the withdrawal too, so it had nothing to hand back.

The site's hello should have stopped that, since a replica sends no revision while a site has declarations that the log lacks. But the withdrawal was sealed under a key that the old disk did not have, and its lasting seal counts only in a generation.
We first suspected the snapshot that the empty replicas are sent, which made them forget what a hello had shown. That is a second hole, but the trace showed that they had had nothing to forget.

**Fix.** From a recovery's mark until its generation, every site counts as unreported, and no revision is proposed or sent (`NodeContext.awaitsGeneration`). A replica keeps what hellos have shown when a snapshot replaces its log.

**What stays, by reading.** Two old disks leave no mark. If a ticket key is newer than both, the same can happen in the moment between a site's hello and the generation that its sealed settings begin.

**Tests.** `LostHistoryTest.aWithdrawnCutStaysWithdrawnThoughCallsWaitForTheRecovery`, with a new key, and `SnapshotAfterALossTest`.
