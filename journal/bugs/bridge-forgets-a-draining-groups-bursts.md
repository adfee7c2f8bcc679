# A bursty group's gap is forgotten while it drains

**Found by** the model tester `tester-wire-fixes`. The fix for bursts is incomplete; 0.4.0 fails at every such change.

**How it shows.** At a full site without fast leave, 6 of 12 changes away from a bursty channel had both groups on the uplink for up to 1.9 s, 16% over the budget.

**Cause.** `BurstGaps` drops every flow that is not joined when one of its watches ends. A group that is draining then gets the site's median gap, and passes for stopped between two bursts.

**Fix.** `BurstGaps` had one watch for the site, whose result replaced all that was known. Each flow now has a watch of its own, and its gap stands until it has been watched anew. A flow that was never watched is watched from its first packet after the join. The tester's guess was right: the new test also failed for groups that were 150 to 1,500 ms old.

A watch now lasts for three times the longest silence that it has seen, and at least 250 ms. So gaps of up to 1 s are learnt, which closes [that part of an older bug](bursty-group-looks-drained.md). A silence of over 250 ms counts only if it came twice. Otherwise one stall of the head-end would darken the next channel change for as long.

Fixing the silence at the leave, as the tester proposed, would have mended only the draining, and forgotten the gap again before the next visit.

**Cost.** The counters are polled for 250 ms after a flow's first join, or for 1.5 s if it is silent. A site with a flow that pauses for over 83 ms polls for longer in every 5 s, at most 3 s. One number is kept for each flow that the site has ever carried.

**What is left.** A group that is left before two of its bursts were seen gets the site's median. Gaps of over 1 s are not learnt: the wait for a drain is bounded by 3 s, and such a stream needs a second's buffer on every link.

**Tests.** `DrainingGroupsTest.aBurstyGroupAmongPacedOnesCountsUntilItHasDrained` (five of nine cases failed before) and `aGroupThatDrainsInRareBurstsCountsAgainstTheLink`, which has lost its mark. `oneLongSilenceIsNotTakenForTheGapBetweenBursts` guards the cost. `aGroupWhoseBurstsAreOverASecondApartCountsAgainstTheLink` is expected to fail, and passes if `LONGEST_GAP_US` is raised. Its first draft passed by mistake: the idle link had closed, and the test's `commit` took the last install's answer for this one's. It now checks the version.
