# A restless site refused joins for a claim that it never met

**Found by** the model tester `tester-decision-fixes`. 0.4.0 has it too.

**How it showed.** While viewers surfed, a critical viewer stayed at 400 kbit/s for 42 s, and all ten joins of standard viewers were refused for its claim.

**Cause.** Its step ended in the last 1% of the budget. `Rationing` started no timer for such a step at a restless site, while `Admission` counted the claim on the whole budget. And a restless site never raised a claimant for blocking a request.

**Fix.** Two special cases are deleted. Every claim on the whole budget has a timer, and a blocked request raises the claimants at any site, as far as their timers allow.

`compare`, 8 sites of 667 viewers at a fifth of their need, with a change of channel every 10 s. Reversals for each viewer-hour may be 36.

| Rule | Seed 101: moves | Reversals | At goal | Seed 102: reversals |
|---|---|---|---|---|
| Before | 135 | 25.8 | 42.8% | 13.4 |
| A blocked request at once raises the claims that have no timer (the first lead) | 210 | 60.2 | 41.1% | |
| Timers for all claims, and every due one is met | 138 | 26.1 | 42.8% | 16.2 |
| Timers for all claims, and a blocked request raises those that are due (kept) | 145 | 29.7 | 42.8% | 15.8 |

The first lead fails because a large site nearly always has some claim in its last 1%, so each request filled it to the brim.
The next rule raises only up to the uplink's cap, which wobbling readings keep a little below the budget, so by my reading it would leave the same bug in a narrower band.

**Cost.** The moves and reversals above. A request can still be refused for such a claim during the restless hold of 7 or 10 s, as for any other.

**Test.** `NeighboursTest.aRestlessSiteMeetsAClaimInTheLastPercentThatBlocksRequestsWithinItsHold`. The tester's script passed on real processes, and is deleted.
