# A silent group that returns while its room is lent overfills the uplink

**Found by** the model that listed the known bugs, in the manual (KB44). It is open.

**How it shows.** At a full site, a group stalls for 260 ms and comes back. The uplink then carries it and the probe that had its room, until the next reading 50 ms later and the switch's leave time.

**Cause.** A tier counts as dead only if it is silent *while* another of its channel arrives. That takes both memberships at once, and the site has room for one.

**Ways that lost, on reading.** Without the loan, a full site never leaves a dead tier, so its viewers are dark for good. If the silent group is left during the loan, its silence proves nothing: a whole channel's stall that ends just then would kill a live tier. Going back and forth between the two would do, but each turn costs a leave time, which is 2 s behind a slow switch, and darkens the viewers of a group that has returned.

**Why no fix exists.** The manual promises three things beside the budget: viewers leave a dead tier, a viewer gets its group whenever that is sent, and the viewers of a channel that is silent as a whole stay where they are.
Take a full site whose only group of a channel, A, falls silent. In one history A's encoder has died, and the channel's other tiers live. In the other the whole channel has stalled. The site receives only what it has joined, so it sees the same in both until it joins another tier, B.
It may not move the viewers before that, since that would move them in the second history too. The first promise so makes it join B at some moment, in both histories. Now let the stall end just after that moment.
If the upstream switch still forwards A, the uplink carries both. If it does not, A's viewers do not get their group, which is being sent. Leaving a third group to make room does the same to that group's viewers.

So one promise must give, and the choice is only which. The excess is the smallest harm: one tier, for one reading of 50 ms and the switch's leave time. Keeping room for a probe unspent would avoid the choice, but then viewers would be refused or parked while their tiers fit.

**Tests.** The expected failure is replaced by `DeadTiersTest.aSilentGroupThatReturnsWhileItsRoomIsLentOverfillsTheUplinkForOneReadingAtMost` and `soDoesOneThatWasSilentAlone`, which hold that bound.

**The second reader, a model, put it back among the known issues.** The argument names two ways that keep the budget: holding a probe's room back, and lending none. The first only refuses more. Moving the viewers of a silent channel would do too. What those give up is the manual's own promise, while the budget is the brief's.
