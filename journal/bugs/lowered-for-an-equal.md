# A viewer was lowered to raise its equal

**Found by** the `record` tester, a model. Two standard viewers shared 1,800 kbit/s. The budget rose to 6,700, and one went to 600 so that the other could have 6,000.

**Cause.** An offer chose the channel's set of tiers by the priority's summed shortfall, in which one viewer's loss can pay for another's gain.

**Fix.** In an offer, the viewers of that priority have no option worse than their present tier (`Preference.noWorseThan`).
The tester proposed skipping the menu's items that lower someone. But a menu keeps only the best set for each cost, so the sets that lower nobody may not be on it: with a tier of 4,000 between, nobody would have been raised at all.

**Test.** `NeighboursTest.nobodyIsLoweredToRaiseAnEqual`, which has that middle tier.

**Left.** A channel that already has `max_groups` groups may still lower an equal. Otherwise its first viewers would fix its tiers for good, and one viewer on 800 kbit/s could keep a hundred from their goal.

**A fix for that failed.** We kept equals where they are at any number of groups, and sent every crowded channel of the usual case to the full solve. The fuzzer then found nothing in 2,500 seeds, under a new rule that only a higher priority's gain lowers anyone.
But sites with budget to spare no longer came back to the optimum after a cut: up to 0.9% fewer viewers were at their goal, for good, and 13 cases of `UplinkDampingTest` and `LivePromisesTest` failed.
The requirements ask for the least summed shortfall, and only the manual for this promise, so we reverted it. The attempt is in the history as "Try lowering no equal in a channel that has no group to spare". `NeighboursTest.norIsAnyoneInAChannelWithNoGroupToSpare` is expected to fail.

**Cost.** A priority's summed shortfall can stay above the optimum until the next cut.
