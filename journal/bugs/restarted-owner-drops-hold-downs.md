# Hold-downs were lost when the owner and the forwarder restarted together

**Found by** the tester `witness`, a model, as witness-8.

**How it showed.** Both were killed and were back within 3 s, while the standby ran on. All 12 viewers were raised 9 s into a hold-down of 200 s.

**Causes.** There were two.

1. The restarted agent can win its site back ahead of the standby. Only owners briefed, so the standby's copy was never handed on.
2. A standby dropped a brief's hold-downs unless it had the same number for the viewer, taking any other for a later move. But an opening renumbers every viewer, and a new owner briefs while it opens. An agent that started then never got them, and lost them at its next takeover. The tester's script showed this once the first cause was mended.

**Fix.** Whichever side knows of a move down gives it to the side that knows of none. A standby answers such a brief with `lost_holds`, and takes such a brief whatever its number. Making the restarted agent wait for the standby would have slowed every such recovery by seconds.

**Tests.** `StandbyTest.aHoldDownOutlastsARestartOfTheOwnerThatWinsItsSiteBack` and `ViewerBriefsTest`, each seen failing without its half. On real processes, the tester's script failed twice with the first half alone, and passed twice with both. The restarted owner won the race only in one of the former runs, and the hold-downs held in that round.

**Cost.** About 30 bytes for each viewer that has been lowered, once after such a restart.

**A standby beside an empty disk** kept only the short hold-down, and raised a lossy viewer within 40 s where 200 s were due. It was briefed before it had any table, and then took each viewer's first place for a channel change, which ends the long hold.
The `chain` fixer, a model, made a first place from a whole table count as no change. `StandbyTest.aStandbyThatStartsWithTheForwarderKeepsAHoldDownForLoss` was seen to fail without that. It was not played on real processes.

**What is left.** The owner does not wait for the standby, so one that cannot reach the forwarder hands nothing back in time. `StandbyTest.butNotIfTheStandbyCannotReachTheForwarder` expects that failure. No fix was built.
The owner cannot tell such a standby from a dead one. It would have to raise nobody for the longest hold-down, which is over 26 minutes, or the hold-downs would have to be stored with the records.
