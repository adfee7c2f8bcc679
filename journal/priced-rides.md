# Putting a price on rides

A phone that shares a TV's group saves uplink, and starves in fades that its own tier would survive. [An earlier search](lost-picture.md) showed that this is the whole gap to `player_at_goal` on synthetic, Wi-Fi and 4G links.
The aim was to lose no more picture than that baseline, with uplink at most 5% above the optimum. **The limit on uplink was kept, and only about half of the gap was closed.**

## What throwaway trials had shown

Cells are percent of picture lost in `evening`, seed 4711, on the held-out halves.

| Rule | Synthetic | Wi-Fi | 4G | Uplink | Moves an hour |
|---|---|---|---|---|---|
| 0.5.0 | 2.47 | 3.90 | 2.21 | | 8 |
| Never ride | 2.13 | 3.65 | 1.91 | +16% | 5 |
| Ride only with triple headroom | 2.27 | 3.72 | 2.14 | +4.5% | 7 |
| The agent caps riders' ceilings on the busiest channels | 2.37 | 3.81 | 2.05 | +1.5% | 9 |
| A quantile forecast | 2.40 | 3.87 | 2.10 | 0% | 28 |
| A neural predictor | 2.30 | 3.74 | 2.00 | +1.4% | 26 |

Predictors tripled the moves, so none was built.

## In the planner, and only in reviews

A capped ceiling is a hard limit. In a cut it would forbid the very rides that keep viewers at their goal, until the next survey had lifted it.
So `RideRelief` is a step of the review, just before consolidation, which then leaves its groups alone. To a fit they are waste like any other, and a cut or a request takes them back first.
It keeps no state, reads cohorts and not viewers, and adds no work to a request: a newcomer already takes the lowest open group that meets its goal.

A group's worth is the rate that it takes off its riders' links, over its own rate. No link is judged.

## Tuning

Three sites for 900 s, seed 1, synthetic links. `player_at_goal` loses 2.11%, with uplink 18.5% above the optimum.

| Allowance | A group opens within this share of it | Lost | Moves an hour | Uplink above the optimum |
|---|---|---|---|---|
| None | | 2.43 | 4.7 | 3.1% |
| 2% | All | 2.24 | 4.9 | 6.8% |
| 2% | 75% | 2.24 | 4.1 | 6.7% |
| 2%, and an open group counts four times | 40% | 2.25 | 3.7 | 6.5% |
| 1.5% | 50% | 2.28 | 4.3 | 5.8% |
| 1% | 75% | 2.30 | 5.0 | 5.1% |
| **1%** | **50%** | 2.30 | 4.7 | 5.0% |
| 0.8% | 75% | 2.32 | 5.2 | 4.8% |

**Wrong guess: that an allowance of 1% costs 1%.** It costs nearly 2%. The likely cause was not traced. A rider may keep a tier without headroom, but once it is lower it needs headroom to return.
Its group then counts as needed, and the allowance goes on to the next channel.

**The first version opened groups as soon as a cut had ended.** A phone went up into the TV's group, and down again 5 s later. `UplinkDampingTest` caught that, and relief now waits until the cut is forgiven.

## Judged once, on the held-out halves

Seed 101, eight sites, 1,800 s, for viewers that report their capacity.

| | Synthetic | Wi-Fi | 4G | Broadband | Puffer | 3G |
|---|---|---|---|---|---|---|
| Before | 2.46 | 4.03 | 2.23 | 2.24 | 26.26 | 35.92 |
| Priced rides | 2.32 | 3.91 | 2.11 | 2.22 | 26.25 | 35.92 |
| The best baseline | 2.14 | 3.84 | 1.95 | 3.23 | 27.30 | 36.49 |

That closes 44%, 63% and 43% of the gap. On synthetic links the uplink rose from 2.8% to 4.8% above the optimum, and on 4G the moves rose from 10.5 to 12.2 an hour. `half-need` did not change.

The limit is the price itself. The first 2% of uplink buys 0.13 points, the next 2% buys 0.06, and the remaining 0.13 cost 12%.
A site needs a load of 200 times a group's rate before it opens that group, so small sites get none.
