# A channel's priority and reserve

**Problem.** In a pilot of 0.5.0, a premium join to the evening's main channel was refused behind twelve basic homes on minor ones. Admitted viewers come before joins, so no ticket could have helped.
`CupFinalIT` repeats that at a site without a rule, beside one that has it.

## Where a rule lives

Rules are part of the catalog, as disabled tiers are. They therefore reach the sites, are audited and come back after a restore with no new mechanism. A site sums up the rules for its region and the present time, and writes the result into its ledger's budget.
A standby, an early cut, `why` and the checker all read it there, so none of them can disagree with the record about what time it was. The ledger keeps each viewer's own priority. Rewriting that would have cost a change for each viewer at the start and end of a rule.

## How to pay for an empty group

Only the third of these was built. The others were dropped after reading the code that they would touch, so they have no figures.

| Option | For | Against |
|---|---|---|
| A made-up viewer in the ledger | A forwarder of 0.5.0 would charge its group. | Counts, sessions, expiry, the history and the checker must all learn to skip it. The planner would lower it like any viewer, and the next join would take the room. |
| Subtracting the reserve from the budget | The solver need not know. | The group is paid twice once it has a viewer. The uplink's hold would take each start for a cut. |
| Paying in advance, so that the tier costs nothing | Costs already differ from rates, for streams that overrun. The solver's totals gain one constant. | A higher tier can be cheaper than a lower one. |

**The lowest tiers are reserved too.** With only the named tier, a phone on a weak line could still be refused. It also keeps true what much of the planner assumes: that falling to the lowest tier never costs more.

**A reserve gives way before anyone is parked**, so promise 3 stands. It does not step down through the ladder, since the channel's priority already gets its viewers the best that fits.
A named tier that waits keeps no room: that would refuse pictures for the sake of an empty group's quality. It returns after the uplink's hold, or a link that wobbles around the threshold would raise and lower everyone each time.

## Wrong guesses

A cost of zero looked as if it needed only the menu search to consider the tier. The fuzzer's new mixes, judged by brute force, showed otherwise.

- A viewer that waited out a hold claimed room for a paid tier below a reserved one, and requests were refused for that. The first 1,000 seeds had 10 findings.
- Dropping all such claims was wrong too, with 7 findings in 750 seeds. A silent viewer's link may not carry the reserved tier. Only a measured viewer drops them now.
- A ride into an empty reserved tier counted as opening a group. The draft was rejected, and a viewer was lowered beside a free, better tier.
- A channel change can now lower a viewer's priority. That frees room in which a refused request could fit, so admission looks at the kept room again.

After those, 900 new seeds of `favoured` and 900 of `parking` had no finding in 647,000 records. The simulation's mix `channels` passed 100 new seeds with 593 faults.

## Cost

`PlannerBenchmark`, a channel change at half of need, 667 viewers a site. Old and new ran in turn on two cores of a busy machine, and made the same decisions without a rule.

| | Means, µs | p99, µs |
|---|---|---|
| Before | 46.4, 51.9, 47.1 | 249, 284, 244 |
| After, with no rule | 50.1, 44.4, 44.7 | 269, 244, 240 |
| After, with a critical channel and its reserve | 49.3, 53.1, 39.1 | 354, 395, 286 |

The higher p99 with a rule has not been traced. While a reserve waits for room, each record also sums the site's lowest tiers, which has not been timed.

## Forwarders of 0.5.0

Such a forwarder keeps the new fields and ignores them, so it counts less load than the agent and accepts every record. `tools/rechecks/reserved-tier-is-joined.py --old-forwarder` shows that the room is kept on a real bridge, and that nothing is joined ahead.
By its code, it rejects a standby's fallback for a cut that its own groups already fit. The link is not overrun then, and the next opening gives the reserve up. That case has not been run.
