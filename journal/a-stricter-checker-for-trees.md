# A stricter checker for trees, and what it took to pass it

## The problem

[The first rules for trees](a-tree-of-links.md) turned each of an uplink's excuses into "on any link". A cut of one branch so excused a parking on another, and one flapping branch ended the check of a steady state for all. Two second readers found that by reading.
Even so, about 1.3% of the seeds of `simulate --mix tree` broke `priority`, and nobody had traced them.

## The checker

Each excuse now holds only for those behind its link. `OtherBranchesTest` has a pair for each: a deed where the excuse belongs, and the same deed elsewhere. All its tests fail on the old checker.

| Rule | Was excused by | Now by |
|---|---|---|
| A parking, or the last 1%, in a record or a fallback | Any link's cut | A cut on the viewer's way, and the 1% only on that link |
| A lowering for a cut that has ended | Any link's standing cut | One on its way |
| A wait past the longest hold | Any budget that moved | One on its way. A restless branch counts as full on the links above. |
| A refusal beside an earlier one | Room on the ring for a request that its own branch can never carry | Only a request that fits each link of its way |
| A refusal for `max_groups` | Any full link | One on its way |
| Taking a refused request's room | Another link that lacked more | Nothing |
| A parking beside a reserve | Any link narrower than the uplink | A branch that the lowest tiers overfill |
| A load above a pending declaration | Any link's cut | That link's own |
| An opening's lowerings | Any cut that may have gone unseen | `UnseenCuts`, by viewer |
| Bytes past the budget | Being a branch | Nothing. A branch's bytes are reckoned from the table. |

`ChainJudge` no longer lets a cut add to a link past the reading that its agent had. It still lets one be stored above a declaration, for the reason below.

I expected the stricter rules to find new bugs. **At first they found none**: the four findings in their first 400 seeds were all of rules that had not changed.

## The findings

Printing every move of the record at fault, with its caller, explained each in minutes.

| Seeds | Cause | Mend |
|---|---|---|
| 221, 7032, 7255 | A raise was checked against claims by a link's *floor*, which is only a bound where devices or channels have different lowest tiers. | The step is checked again once it is made, by the exact least load. |
| 37, 276 | A lowered viewer's former tier had no room on the ring. Giving it back took a higher tier, which the ring carried anyway and its branch did not. | Such a step waits for the others of its level, and must leave what is claimed. |
| 7268 | A rider stayed on a tier that the asker only passed through. | Riders go back before anything is restored, if that fits. |
| 49, 12307 | The trial that finds claims let a higher priority ride up, or move down at no loss, and counted what that added as waited for. | The trial moves only lower priorities, and only down. |
| 11168, 11373 | That trial also gave tiers above the goal, and tiers that only another viewer's raise made room for. | It gives only what each viewer waits for now. |
| 11368 | Making room for a raise put a rider on another branch, which was held, so the raise was dropped until that hold ended. | The way without rides is then tried. Its test showed that a review's rides ignored holds, which they no longer do. |
| 6, once other timings had changed | A newcomer on an open tier skipped the claims, though its device could play no lower one, and so pinned that group. | It skips them only if it can fall with the others. |
| 7022 | The checker's mistake. A raise on a full branch puts its lower priorities on tiers of their own, which the ring must carry too. | The checker's bound on claims includes those. |

The earlier attempt at 276 and 7268 forbade every ride with a newcomer. That left viewers below their goals for good, since some raises under `max_groups` need one. Taking a ride back afterwards costs no raise.

With the second mend, seed 7268 showed a true conflict. A lowered viewer "could have had" a higher tier, and a higher priority waited for that room on the branch. No plan satisfies both of the checker's rules, and the promise says that the room is kept.
So the checker has two new allowances, which a second reader has passed. Neither applies without a tree.

| Fresh seeds | Code | Failed |
|---|---|---|
| 7001-7300 | The old checker and planner | 4 of `priority`, and a planner's failure that needs no tree |
| 1-400 | The stricter checker | 4 of `priority` |
| 7301-7699 and 10001-10400 | The first mends | None |
| 11001-11400 | The same | 11168, 11368 and 11373 |
| 12001-12560 | Their mends | 12307, and 12029 |
| About 130 from 14001 | All mends | 14073 and 14085, in which a lower priority gets room that had come free for a refused request. They are not traced. That rule of the checker is one of the stricter ones. |

Seed 12029 breaks `fresh`, and is not mended. By reading it is the checker's mistake, and needs no tree. A site lost its table and both agents 1 ms after an early cut, so it lost that cut, which is allowed. The checker then first saw the opening as a net effect, and took the stored tier for a raise.
Seed 6333, whose controllers stored nothing for 9 s, has another history by now and passes, so that issue has no test.

## A branch's cut just before the ring's

A branch's early cut adds its lower tiers to the ring. If the ring has just been declared smaller and the site has not heard, that can take it past the new figure.

| Option | Verdict |
|---|---|
| A cut that adds to any link waits to be stored | Nearly every cut of a branch does, so none would be early, and none would fit while a shard elects a leader. |
| An early cut adds to no link | It must then lower the other branches, or park its own, on a ring that nearly always has the room. |
| **Leave it** | Chosen. A pending budget does not bind an uplink either, and the site fits the ring once it hears. |

The checker used to excuse this at any age, and now does so for a second. It stays a known issue, with a test in `TreeChainTest`.

## The time of a deep cut

After a cut of the ring to 30%, over half of the planning went into listing steps that the uplink had no room for. `TreeRaising` now asks that once for each channel and tier. By itself, that took the median from 11.8 to 7.3 ms in a single run on busy cores, with the same decisions by their hashes.

`TreeBenchmark` then timed the old code and all these changes in turn, on a quiet machine: 16 branches and 10,000 viewers in memory, one thread's CPU time, 100 warm rounds, on seeds 52 to 54. Under 0.1 s was stolen in each run. Seed 51 is left out, since the old code's run lost 14 s to the host.

| Planning, ms | Old p50 | Old p99 | New p50 | New p99 |
|---|---|---|---|---|
| The ring to 70% | 4.5-4.8 | 5.9-6.9 | 3.3-3.7 | 4.0-5.4 |
| The ring to 30% | 9.7-10.3 | 12.4-18.1 | 5.3-7.2 | 7.4-8.9 |
| The ring to 3% | 9.8-9.9 | 11.1-15.9 | 6.9-7.2 | 8.9-12.8 |
| A branch to 30% | 3.4-3.7 | 4.2-4.8 | 3.4-6.0 | 4.6-10.3 |
| The same, with the ring full | 3.4-5.0 | 4.4-6.3 | 3.5-11.7 | 5.6-16.5 |
| A review with ample room, of 20 | 3.1-3.9 | 17-18 | 3.3-4.2 | 25-38 |

**A branch's cut was slower on one seed of four, and the slowest review on all** (60 ms on seed 51). Neither is traced. The mends leave the audience on slightly other tiers, so the two do not cut the same table. An earlier form of the change was slower for a branch on all of seeds 41 to 43, at 6.0 to 9.4 ms against 3.7 to 5.5. Applying the ring's deepest cut takes a further 3.4 ms for each ledger.


What is left is spread over reading the table in, and shedding one group at a time. The owner and the forwarder then each apply a row for each viewer, so a deep cut needs rules for cohorts before it can fit 15 ms as a whole.

Nothing was tried against the distance from the exact optimum.
