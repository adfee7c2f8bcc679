# A basic viewer above its link got a critical join refused

**Found by** the model tester `tester-decision-fixes`. 0.4.0 refuses too, for another reason.

**How it showed.** With `max_groups` 1, two codecs and 98% of the uplink free, a join was refused as `CONSOLIDATION`, though one lower group would have served everyone.

**Cause.** `Admission` took its yardstick after a group too many had been opened. A survey counts each viewer in its best open group, so the weak viewer counted as being in that one, and no legal set seemed as good.

**Fix.** The test for leaving more viewers above their links is deleted. A request is judged in a draft that has moved nobody, where only those who are above their links already have a last resort, so no regrouping can add to them.
While the budget binds, the next test had the same yardstick, and would have refused the join as `PRIORITY`. It now takes the tiers that viewers really have.

**Why the fuzzer missed it.** Its oracle asks only whether the asker's lowest tier would have fitted. Here the asker needs its second.

**Cost.** None.

**Test.** `NeighboursTest.aViewerAboveItsLinkBlocksNoJoin`, with an ample budget and a tight one. The tester's script passed on real processes, and is deleted.
