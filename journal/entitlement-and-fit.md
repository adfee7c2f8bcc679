# Entitlement and fit

## The problem

Version 0.1.0 had a sound knapsack inside a repair loop. Each step kept `priority` for itself, a later step could undo that, and four
passes then edited the plan (`makeAmends`, `EarlyRises`, `SecondWave`, `freeClosedPins`). Each was added for a finding, and the manual still listed a
residue. Under the [stricter checker](passed-over.md) that planner fails 432 of 1,000 simulated seeds.

## The shapes considered

| Shape | Why not, or why |
|---|---|
| Solve for the true optimum, and put off the raises channel by channel | A viewer lowered for a raise that is put off is passed over in the meantime. It needs amends again. On paper only. |
| A hold as a ceiling at the present tier | A held viewer whose group closes cannot move up into an open group, so it is lowered and passed over. It needs a loop that releases such viewers. On paper only. |
| A hold as a cap on spending inside the solver, as before | Keeping and gaining need different budgets, and the two rules meet in every channel that has both. On paper only. |
| **A hold as indifference** (kept) | The viewer keeps all its options, but no tier counts as better than the one that it is entitled to. The solver never spends on raising it, yet may move it up to save it from falling. |

With indifference the live fit is the offline solver. It is maximal, and a lowered viewer's better tiers are all still better under its capped
penalty, so "no record lowers a viewer so that it is passed over" needs no further code. The fuzzer found four breaches of that rule in its first
600,000 records, both of their causes in how a seat was set up, and none since.

The other three rules are about waiting, and did not fall out so neatly. They are kept by one routine that grants uplink, and by claims that are
worked out by the definition itself, one viewer at a time. My first version estimated claims from the menus. Menus regroup equals and the
definition does not, so every mixture of the two measures was wrong somewhere; the next table has three such faults.

## What the fuzzer and the checkers found

| Fault | Found by |
|---|---|
| A review in a record that also opened a new channel left that channel out of its survey, and went over budget. The ledger refused the record. | Fuzzer, 1 seed in 3,000 |
| A claim was for the dearest better tier, 18,000 where 4,500 was at goal, so empty sites refused joins. | Checker; the fuzzer's oracle had the same mistake |
| A channel change was credited with uplink that only regrouping would free, or not credited with a group that it really closed. | Fuzzer |
| An offer reckoned a step from the cheapest equal set of tiers, not from what the channel carries, so a step that fitted looked too dear. | Fuzzer |
| At a restless site the room came from the definition and the step from the menu. | Fuzzer |
| The usual case ignored refusals after a takeover, and could take the room of a viewer that waited for `max_groups`. | Fuzzer |
| A new leader passed 0 as the site time until it had heard the site. The jump put reviews off for minutes. | Checker, 1 seed in 800; the fuzzer has no such leader |
| While one silent viewer had a claim, no lower priority could be raised at the cost of still lower ones. | The outside check; the oracle excused any wait behind a claim |

Twice the oracle shared the planner's mistake, because one author wrote both. The independent checker and the outside check each paid for themselves.

Three rules of the design conflict in rare states, and I chose as follows. A request that adds no uplink is admitted even if it keeps a group open that a
waiting viewer would have closed. A viewer that its link forces down gets its best tier even while a higher priority waits. Room kept after a refusal
goes to a parked viewer if the only alternative is to park someone while all the lowest tiers fit.

## Reversals under channel surfing

`compare`, 4 sites of 667 viewers at 20% of need, a channel change every 10 s, seed 1. Per viewer-hour.

| Rule | Moves | Reversals | At goal | Mean score | Refusals |
|---|---|---|---|---|---|
| Version 0.1.0 | 188 | 64 | 46% | 3.55 | 6,695 |
| Raise at each review (`d1b8999`) | 197 | 62 | 38% | 3.50 | 5,737 |
| The same, and move into open groups at once | 205 | 68 | 40% | 3.53 | 5,919 |
| Raise only after being passed over for the whole hold | 195 | 62 | 37% | 3.46 | 5,220 |
| And a newcomer does not take lowest-tier viewers up with it | 162 | 41 | 37% | 3.43 | 5,063 |
| And no regrouping for a raise, and newcomers leave the 1% (kept) | 151 | 37 | 38% | 3.45 | 5,662 |
| The optimum, which refuses nobody | | | 30% | 3.41 | 0 |

The goal was 10. I had predicted about 11 from the timers alone, reasoning that most raises were free rides that a 10 s wait would outlive. The
timers changed nothing, because the rides had moved into the newcomers' offers. Counting moves by cause then showed what remains: a `premium`
viewer leaves, its group must close for another `premium`, and those who rode in it must go to their best open group, which is often a higher one. The
promise forbids lowering them instead. The only cure that I see is to seat surfing viewers on the lowest tier although a better group is open, which
throws the picture away to improve a count. At 5% of need the same rules took reversals from 26 to 10.

Calm sites keep the quick rides: with `half-need.yaml` they gained 0.2 points at goal.

## Half of need

The new planner refuses a fifth as many requests there, since a goal that cannot fit no longer blocks anyone. That spreads the audience over more
channels. With `basic` requests refused as before, at-goal share went from 67.6% to 68.0%, against 68.5% for 0.1.0, so that explains about half of the gap.
Leaving the 1% unspent for newcomers too took moves from 17.9 to 17.2, against 17.1. A lower or higher going price (0.7 and 1.4 times) gained nothing.

## What it cost

`core.plan` grew from 3,471 lines to about 4,560. The repair passes are gone, but claims, kept room, silences, timers and holds that outlast a
takeover are new duties. A channel change under shortage takes two to three times as long, because it sums claims over all channels.

On real processes, with 20 sites and a fresh seed, 5% of need refused 0.8, 16.7, 22.3 and 23.3% of requests from `critical` to `basic`, where 0.1.0
refused 27 to 49% in no order. At 20% of need there were 49 reversals per viewer-hour, against 59. What the checks still find is in
[findings-of-0.4.0.md](findings-of-0.4.0.md).
