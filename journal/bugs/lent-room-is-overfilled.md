# A silent group that returns while its room is lent overfills the uplink

**Found by** the model that listed the known bugs, in the manual (KB44). **It is open.**

**How it shows.** At a full site, a group stalls for 260 ms and comes back. The uplink then carries it and the probe that had its room, until the next reading 50 ms later and the switch's leave time.

**Cause.** A tier counts as dead only if it is silent *while* another of its channel arrives. That takes both memberships at once, and the site has room for one.

**Ways that lost, on reading.** Without the loan, a full site never leaves a dead tier, so its viewers are dark for good. If the silent group is left during the loan, its silence proves nothing: a whole channel's stall that ends just then would kill a live tier. Going back and forth between the two would do, but each turn costs a leave time, which is 2 s behind a slow switch, and darkens the viewers of a group that has returned.

**Test.** `DeadTiersTest.aSilentGroupThatReturnsWhileItsRoomIsLentOverfillsNothing` is expected to fail.
