# Removing controllers lost the history's last minute

**Found by** the `deskfix` tester, a model, as a lead that it had no time to run.

**Cause.** A controller stops recording a shard as the shard leaves it, and the parts of a minute cannot be joined. So a minute was lost if all three replicas changed within it. Reading the code showed three smaller holes beside that. A removal asked only about minutes that were written 15 s before. It counted the copies of controllers that were being removed too. And if nobody had a minute whole, any part of it counted as a copy of the longest.

**A fix that was undone** (`7ec049bd`). The API refused a drain while that controller alone had the present minute, and a removal waited for unwritten minutes. That [could hang](removal-waits-for-an-unwritten-minute.md), and it missed the minute that had just ended.

**Fix.** The wait is now at the move itself. Before the balancer takes a replica from a running controller, it asks `MoveGate`. That says no while the replica has the best copy of a minute which has not been over for 15 s. The directory orders all moves, so this also covers drains that are asked for together, and the moves that follow `cluster add`.
It says yes after 90 s whatever it sees, since the others have then begun a minute of their own or cannot record at all. So the history can hang no move.

A removal asks about all written minutes, and counts only the copies of controllers that are not draining. A longer part of a minute is now copied like a whole one.

**Options that lost,** on paper. Always waiting would add 75 s to every removal. Having a drained controller write its part keeps rows that no question would choose. Joining parts needs figures for each second, in a released format.

**Cost.** The last of a shard's old replicas leaves up to 75 s later. In a minute that is a gap already, a part that is at most 2 s longer than the others' does not hold a move, since replicas look at different moments.

**Tests.** `KeptHistoryTest.theLastReplicaWithAWholeMinuteLeavesOnlyOnceThatCanBeCopied`, `theLongestPartOfAMinuteThatNobodyHasWholeIsKeptToo` and `replicasThatCannotRecordHoldUpNoMoveForLong`. They replace an expected failure that demanded the undone fix.

On real processes, three controllers were added and the first three removed, once with each build. The old build left two minutes incomplete, and the new one none.
