# A claim in the last 1% was never met, yet blocked all lower priorities

**Found by** the `record` tester, a model. Under a budget of 13,100 kbit/s a premium viewer's next tier would have brought the load to 13,000. Nobody was raised, and 61% stayed unspent.

**Cause.** A priority that cannot be served in full is offered 99% of the budget, but its claims are counted against 100%. A step between the two was neither granted nor given up.
The checker and the fuzzer both read "1% unspent" as a smaller budget, so they saw nothing.

**Fix.** A review ends by looking at what is really free. While that is over 1%, the smallest step that ends in the margin is granted, in priority order, and what is left is offered again.
The tester proposed raising the claimant only when a lower priority is denied. A site with no lower priority would then still leave 61% unspent. Offering the whole budget to everyone would use up the margin that absorbs channel changes.

**Tests.** `NeighboursTest.aClaimThatEndsInTheLastPercentIsMet`. Every seed of the fuzzer now ends with a rule of progress: after 135 s of steady inputs nobody is passed over, and the 1% is allowed only if no more than that is free. The checker reads the 1% in the same way.

**Cost.** A site in shortage is left with less than 1% free, where it had between 1% and one step more.
