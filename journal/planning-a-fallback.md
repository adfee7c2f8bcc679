# Planning a fallback

## It parked viewers for nothing

The first `FallbackPlanner` ran the whole planner without measurements, and then left the resumptions out of its record. The planner had parked or lowered
lower priorities to make room for those, so viewers lost their pictures for room that nobody got. The fuzzer found it in 3 of its first 1,000 seeds with
fallbacks. The fallback now does not see the parked at all, and its answer resumes them.

## Cohorts

Without measurements, the members of a group that share a device and a priority are alike. So the fallback counts them, and shares only the menus and the fit
with the controllers. That is a hundred lines more than calling the planner. Where nobody is parked the two gave the same records in `PlannerBenchmark`.

| Cut to 30% of need; median thread CPU, µs | The whole planner | Cohorts | The answer before | The answer now |
|---|---|---|---|---|
| 667 viewers | 282 | 218 | 303 | 267 |
| 5,000 | 1,264 | 925 | 1,622 | 1,417 |
| 50,000 | 9,141 | 3,697 | 18,853 | 20,109 |

Each is one run with cold caches and compiled code, on a busy machine. An earlier pair gave 339 against 235 at 667 viewers, and the answer at 50,000 ranged from 18 to 27 ms
in either version. What is left at 667 is spread out: a quarter for menus, a quarter for the knapsack, a fifth for writing moves.

Three fifths of an answer is the survey of the site. Skipping that when the held table fits was considered and not built: the next digest or request would need the same
survey within half a second, and the answer could not resume anyone.

## The guard

A fallback and what follows it must move no more viewers than the central plan, at no worse a quality, within 2%. `compare` now falls back when a link is
cut, while an operator's cut gets the central plan. So the same scenario was played with `by: link` and `by: operator`: 20 sites of 667 viewers, the default
links, a cut at 0 s, 20 s in all, and seeds 9101 to 9106. The answer comes at once there, with no record in flight, and the cut itself loses no packets.

| Against the central plan: all seeds (least, most) | Cut to 30% of need | To 50% |
|---|---|---|
| Moves in 20 s | +0.6% (−2.4, +4.4) | −0.3% (−3.1, +1.8) |
| Moves in the first half second | −7.6% | −6.8% |
| Share at goal | 47.6% against 47.8% | 64.8% against 64.7% |
| Mean score | −0.25% | −0.21% |

The guard holds over all seeds, so nothing was changed. Two single seeds of twelve miss it in moves. The fallback cannot move anyone up into a group that stays
open, so it moves fewer at first, and the next review makes up the difference.

## What else a fallback upset

- A digest made under a fallback gives a fallen viewer its fallen tier as a ceiling. A leader that had not yet had the `Mend` took that for a failing link. It
  now plans nothing but the answer from such digests.
- An answer put an unmeasured viewer back on the tier that it held, even if a held record had lowered it for its own link. Only a measurement undoes that now.
