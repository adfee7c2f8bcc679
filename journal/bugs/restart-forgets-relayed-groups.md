# A restarted forwarder joined new groups while its boxes' old ones still arrived

**Found by** the `tenant` tester, a model.

**How it showed.** Forwarder and agent restarted, and a cut to 600 kbit/s came meanwhile. The uplink carried 1,600 for 1 to 3 s. Killing the forwarder alone, while a box's swap waited, did the same.

**Cause.** The new forwarder inherited only the groups that had entries, and a relay's have none.

**Fix.** It also inherits [the noted joins](../flow-notes.md), and the tiers that still arrive. The same mistake had a second form: an entry whose join was still waiting for room counted as joined, and so was joined at once. It now goes on waiting.

**A wrong turn.** An inherited group used to take all room, since its rate was unknown. With more of them, `aGroupThatOnlyTheDiskRecallsIsNotDelivered` went dark for a moment at a site with room to spare. The rate now comes from the catalog or the disk's table, if either has it.

**Tests.** `FlowNotesTest.aCutWaitsUntilABoxsOldGroupHasDrained` and `aJoinThatWaitedForADrainGoesOnWaiting`.
Both failed with the fix taken out. The tester's script passed once in each of its three forms.

**Cost.** A box's move that meets a restart and needs the room is dark for the leave time, as a port's is.
