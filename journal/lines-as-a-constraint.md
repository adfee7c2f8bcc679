# A line as a constraint of the planner

## The problem

The agent [divided each line beforehand](shared-lines.md), into ceilings whose sum fitted. So a screen that the budget kept on 600 kbit/s still took 6,000 of a line of 9,000, and its mate could not ride a group that the site carried anyway.
A PON port counted as one line, as fast as its best home. And one short run with three screens on each line had shown 20 reversals an hour, against 6.5 on lines of their own; `compare` could not say why, since it refused lines.

## The design

| Option | Verdict |
|---|---|
| Lines inside the knapsack | Not built. They cut across channels, so menus and cohorts would be lost, and with them the proof that a fit keeps `priority`. |
| The agent lends unused room | Not built. Each recovery would overfill the line until the next survey. |
| The planner divides every line for every record | Not built. A line's rate changes with each report, so all lines would be news twice a second. |
| Generous ceilings, and a check of each draft | Kept. |

A screen's ceiling is now the greater of its *due*, which is its old share, and what the others leave as they stand. The survey lists a line only if those ceilings could overfill it.
The planner drafts as before, and checks the lines of those that it raised. Where one is overfull, it caps screens at their dues and drafts again, so one record raises the owner and lowers the borrower, and the budget pays for the borrower's new group.
If that makes no room, as beside a silent mate, the raise waits. Caps only fall, so the drafts end. The division remains, but only to say who gives way, and who is lowered when a line shrinks.

A port with a rate is the same constraint around several lines. We put rates in the network's file and not in tickets, so that a change needs no new tickets.
**Wrong guess:** that an exact rate needs no headroom. With 96 screens inside 150 Mbit/s, each channel change moved the least deserving ones, for 32 reversals an hour. Stopping raises at 97, 95 and 92% of the rate gave 9.4, 4.0 and 3.8, in one simulated run each, so we took 95.
A survey spends 5 µs on such a port if it has room and 140 µs if not, and 2.4 ms on a full one of 1,024 screens.

## Reversals

**Wrong guess:** that 20 an hour was the steady rate. With lines in `compare`, the old design had 3.4 over half an hour. A simulated minute with a cut to 30% gave 17.6, and 7.1 on lines of their own, so the figure came from the start and the cut.

These trials are from `three-screens` on synthetic links, with two sites and seed 1. Each row after the second adds only its own change. The commit "Make a shared line a constraint of the planner, and give ports rates" has them as settings.

| | Reversals an hour | Moves | Lost picture | Mean score |
|---|---|---|---|---|
| Dividing beforehand | 3.42 | 27.1 | 6.06% | 3.989 |
| The constraint | 3.25 | 26.8 | 6.19% | 3.988 |
| Nobody rises for 12 s after a mate's drop | 2.49 | 25.0 | 6.16% | 3.987 |
| The same, doubled by its strikes | 2.17 | 22.6 | 5.82% | 3.986 |
| 15% more headroom | 2.53 | 24.5 | 5.84% | 3.992 |
| 20% more for two minutes after a drop | 2.35 | 24.0 | 5.74% | 3.994 |
| No rides on spare room | 3.72 | 25.8 | 5.98% | 3.965 |
| Headroom that grows with the reports' swing, up to 1.3 times | 2.36 | 23.4 | 5.66% | 3.993 |
| Up to 1.6 times | 2.11 | 23.1 | 5.56% | 3.995 |
| Up to 2 times | 2.33 | 23.5 | 5.55% | 3.995 |

We kept the swing, at 1.5. It needs no memory and costs a steady line nothing, while a hold would let a basic screen's drop delay a critical one. We had expected rides to be a cause, and they were not.

These are reversals an hour on seeds that tuning had not seen. The first three rows are whole simulated clusters, of two sites for one minute.

| | Before | After |
|---|---|---|
| A cut to 30% for 20 s | 13.0, 13.6, 19.3 | 9.7, 9.2, 7.0 |
| The same on lines of their own | | 10.0, 7.6, 8.7 |
| 120 channel changes an hour | 9.4, 8.2, 8.5 | 5.8, 7.6, 6.2 |
| `three-screens`, synthetic | 3.3 | 2.5 |
| Held-out Wi-Fi traces | 4.9 | 4.8 |
| Held-out broadband traces | 6.7 | 6.8 |

So with a cut, sharing a line no longer adds reversals, but the goal of 6 is missed, as it is on lines of their own. **The headroom gains nothing on the recorded traces**, where lost picture went from 7.62 to 7.48% and from 8.66 to 8.69%. On synthetic links it went from 6.40 to 5.92%.
Most of what sharing costs remains: the optimum loses 1.7% there, and `player_at_goal` 7.5%.

## Checked

The checker now reports a raise that takes a line past its rate or its best fresh report. It had to allow the extra headroom. In return the history has such screens' exact reports, where it had rounded them down by up to a half.
Half of the seeds of `simulate --mix lines` have ports with rates.
The rule found one fault in 530 seeds. A survey had left out lines on which nobody could rise. But a cut and its recovery came before the next survey, and split a group that two screens had shared.

## Limits

- On a line without a stated rate, only the agent holds a request to what its mates leave. One that crosses a raise can overfill it until the next survey. A request is a guess there in any case.
- If the budget has room for a raise but not also for the mate's lower group, the mate is lowered for nothing. Its hold-down then spaces the tries.
- `compare` knows no ports, and its optimum lends no room in a shortage. A run's share at goal takes no account of ports either.

## Requests between surveys

A survey's ceilings fit the channels that the screens had then, and it lists only the lines that those could overfill. A screen that had shared its mate's group therefore had no limit at all. After a change of channel, the next review raised it on that old ceiling.
A request now carries each of its ports that has a rate, with all their screens. The planner holds the asker to what its own ledger leaves, which includes raises that are not yet delivered. It also checks raises against those ports until a survey has seen the request (`AskedPorts`, `RatedPortTest`).

Two other ways lost on reading. Setting the asker's old link state aside does not cover its mates' raises, and makes every newcomer unable to ride up for half a second. Listing every rated port in every survey misses a screen that joins, and costs a message for each home twice a second.
