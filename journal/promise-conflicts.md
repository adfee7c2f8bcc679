# Where the promises pull against each other

The design settles the large conflicts. These came up in the planner.

| Conflict | Settled as | Why |
|---|---|---|
| `fresh` says an unmeasured viewer moves only for budget; `max_groups` may need its group for someone else. | The unmeasured viewer keeps its group, even against a higher priority. | `priority` speaks of budget, and there is no lack of budget here. |
| All of a channel's groups are held by unmeasured viewers, and a weak link needs another. | The weak viewer shares the lowest of them. | It may not be parked for its link, and the others may not be moved. It starves until they report. |
| The same, but sharing would raise a viewer from a tier that its link carries, as when `max_groups` is lowered. | The unmeasured are moved down, with reason `CONSOLIDATION`. | A move up needs room in a fresh report; a lower tier still plays. |
| Unmeasured viewers hold so many groups that another viewer, or they themselves after `max_groups` is lowered, would be left with no tier to play. | The unmeasured are moved down, with reason `CONSOLIDATION`. | The only other place is the slate, which is for lack of budget. |
| A parked viewer is unmeasured: "never moved up", yet it "resumes by itself". | It resumes on the lowest tier and stays there. | The lowest tier is always an option. |
| Damping, against "nobody is parked while the lowest tiers fit". | The slate is never damped. | An uplink that flaps below the floor therefore has no bound on moves. |
| Damping, against `priority`. | A hold-down delays moves up and nothing else. While a higher priority waits, a lower one gets nothing. | Lowering or refusing against the damped figure would blame a budget that is there. |
| The 1% reserve, against `priority`. | It is kept back only from moves up, and only while a level is short anyway. | A cut then uses the whole budget, and no witness can find room. |
| A request arrives with a cut that parks viewers. | The request waits for the next record. | It would change who should be parked, and nobody may be parked for a join. |
| A record expires on its way, with admissions in it. | Moves are planned again; admissions stand, and are placed afresh. | They are durable already, and `never_dropped` covers them. |
| A watched channel is withdrawn. | Its viewers are parked, with reason `CATALOG`. | A session ends only by leaving or expiry. |
| A viewer joins with no measurement. | It gets its goal. | It may not be treated as having no bandwidth, and being placed is not being moved up. |

## Protecting the unmeasured hid the sets that a cut needs

To keep an unmeasured viewer's group against a higher priority, the menu's best item must be the best set that has that group. The first version
simply left off every better set. But a *cheap* set can be better too: the lowest tier alone, where a weak link had been sharing a higher group. With it
gone, a cut parked a whole channel although its lowest tier fitted, or lowered a critical viewer elsewhere. An [independent review](independent-check.md)
found it by fuzzing small sites; it needs a channel at `max_groups` and unmeasured viewers in a cut, which 40,000 simulated seeds never combined.

| 640,000 random sites of 3 to 10 viewers | Records that parked needlessly | That lowered needlessly for budget |
|---|---|---|
| Leave the better sets off | 473 | 44 |
| Keep them, but count them as just worse than the best protected set | 0 | 2 |
| The same, keeping their order among themselves (kept) | 0 | 0 |

Further reviews, with most viewers unmeasured and on one channel, found what followed from that. Once a cut has closed an unmeasured viewer's group, the menu
should stop keeping a place for it. The question is when.

| The channel is surveyed again without that group | Needless lowerings for budget |
|---|---|
| Before amends, if a priority above the first short one was lowered (`bc723b9`) | 6 in 600,000 sites |
| Before amends, also for a measured viewer of that priority (`8f90049`) | 1 in 2 million: a `critical` viewer's group was given up just before amends would have reopened it |
| The same, but after amends | 1 in 3 million |
| After amends, always (kept) | 0 in 3 million |

I had twice made the condition finer, when the fault was the order. In the right order it needs no condition.

One case stays open. While the budget binds, an unmeasured viewer's place under `max_groups` can go to its own priority or a higher one, although a set of
tiers that kept its group would fit. That is 306 of 28 million lowerings of unmeasured viewers in those sites. It is not always forced, but always preferring
the protected set would lower higher priorities under shortage where lowering a lower one makes room, which `priority` forbids. A narrower rule, that a place
may not go to someone's *rise*, would remove some and was not built.
