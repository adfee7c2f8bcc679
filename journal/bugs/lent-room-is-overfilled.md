# A silent group that returns while its room is lent overfills the uplink

**Found by** the model that listed the known bugs, in the manual (KB44). It is [fixed](#the-fix), after the argument below had failed.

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

## The fix

The `wire` fixer, a model, built the going back and forth. After 1.5 s of silence the lender is left, and the borrower waits for its room like any join. If the borrower arrives, the lender is joined again, and is dead once it has stayed silent for another second. A site with spare room works as before.

**A short cut that lost.** Behind a slow switch, the draft did not ask the lender again, which saved two leave times. But by reading, an uplink or a channel that returned during a loan then killed a live tier. It is deleted, and `DeadTiersTest.thereAnUplinkThatReturnsDuringALoanKillsNoTier` holds that.

**Cost.** A full site finds a dead tier within 2.9 s where it took 0.42 s. Behind a switch that is slow or not yet measured it takes up to 9 s, and the move 3 s more. A group that returns during a loan is missed for up to 0.25 s, or up to 7 s behind such a switch. The limits of `DeadTiersTest` and of `dead-tier-is-left.py --full` have grown by just that.

**Tests.** `DeadTiersTest` now forbids any excess, and `tools/rechecks/stalled-group-overfills-nothing.py --probe` judges the packets behind a real bridge.
Without the fix, it showed both groups for 2.1 s. With it, a real viewer of a dead tier at a full site was without packets for 2.94 s.
