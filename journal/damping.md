# Damping a viewer's link within the 5 s rule

## The problem

The aim was at most 12 moves and 1 reversal per viewer-hour on office and campus Wi-Fi and on LTE, with an at-goal share
within a point of a player's. A player gets its calm from exponential averages, which the `fresh` promise forbids. Only
four reports and the viewer's past moves may be used.

The first filter (commit 7cf1492) was the obvious one: down when all of three or four reports are below the tier, up with
1.5 times headroom, and a hold-down that doubles with every drop within five minutes of the last. Both filters under the
same planner, `compare scenarios/quality/evening.yaml --seed 101`:

| Links | First filter: at goal, moves, reversals | Kept filter | `player` |
|---|---|---|---|
| Synthetic | 94.9%, 13.6, 4.43 | 97.2%, 3.8, 0.04 | 97.3%, 5.7, 2.69 |
| Held-out Wi-Fi, all devices | 78.5%, 30.7, 11.22 | 92.2%, 8.0, 0.06 | 89.6%, 61.7, 31.56 |
| Held-out LTE, all devices | 93.9%, 17.1, 4.87 | 97.2%, 9.2, 0.08 | 95.0%, 40.7, 15.11 |

Tuning used seed 1 and the traces whose names end in an even digit. The held-out ones were looked at once before the last
two changes (the length of a try, and dropping a margin on the way down), which were chosen on the tuning sets.

## What was tried

First with one viewer that wants 4,500 kbit/s, in a throwaway harness. Cells are moves an hour and seconds on the right tier.

| Rule | Wi-Fi | LTE |
|---|---|---|
| Down on four low reports; any repeat within 5 minutes doubles a 20 s hold | 10.9, 74.3% | 14.0, 79.0% |
| The same with a fixed 12 s hold | 14.8, 90.6% | 24.5, 92.3% |
| The same with a 12 s hold that grows by 1.5 | 15.5, 84.5% | 20.9, 88.7% |
| Only a failed try doubles the hold; down on three low reports in a row, outages aside | 14.0, 90.8% | 10.9, 93.1% |
| Only a failed try doubles; down when all are low and three are not outages | 7.7, 91.6% | 9.2, 93.7% |

**Wrong guess: that more back-off buys calm cheaply.** It saved four moves an hour on Wi-Fi and cost 16 points. Drops on
these links are mostly unrelated to each other, so punishing a repeat only keeps a healthy viewer low. Back-off belongs to a
try that failed, and to nothing else.

**Outages were over half the moves.** No tier helps at zero, and the viewer pays for the drop with 12 s on a low tier. But never
acting on an outage leaves a viewer whose link has really collapsed on a high tier, and counting how long it has lasted would
be memory of old measurements. The way out has no memory: act on an outage only in one second out of N, by the clock.

| N | Wi-Fi | LTE |
|---|---|---|
| 1 | 21.1, 90.4% | 30.7, 92.1% |
| 8 | 10.4, 91.3% | 12.9, 93.7% |
| 16 | 9.3, 91.4% | 10.3, 94.0% |
| never | 7.7, 91.6% | 7.3, 94.4% |

N is 20. A link that is steadily low, and not erratic, is followed at once.

**Headroom is a trade against uplink, not against starvation.** For one viewer it hardly mattered. In a site it decides
whether a phone may ride a TV's group and let its own close. Three synthetic sites, N = 8, with the planner of that hour:

| Headroom | Over the optimum | Moves | Digest entries per viewer-hour |
|---|---|---|---|
| 1.15 | 3.3% | 4.9 | 225 |
| 1.5 | 4.8% | 4.2 | 234 |
| 2 | 7.0% | 3.7 | 231 |
| 1.15 times the window's highest over lowest | 6.3% | 3.6 | 422 |
| The same, at most 1.15 times 1.15 | 4.0% | 4.4 | 235 |

The last was kept: a steady line gets its tier with 15% to spare, and the ceiling does not flicker with every swing. Letting
a blip in the window block a move up cut reversals on the Wi-Fi traces from 0.44 to 0.11, for half a point of uplink.

**How soon a drop counts as a failed try.** 30 s gave 11.4 moves on Wi-Fi and 37.8% at goal on the slow 3G traces; 15 s gave
11.9 and 40.1%, where `player` has 41.1%. 15 s was kept.

Rejected:

- No move down within 10 s of a move up. It gives zero reversals by definition, by starving the viewer until the metric stops looking.
- Patience for loss as for outages: 0.35 fewer moves an hour, but a lossy viewer's state would flicker and be wrong most of the time.
- Longer tries or holds for higher tiers, aimed at TVs on office Wi-Fi: 20.2 moves became 17.7 to 19.7, and the step traces lost 1 to 7 points.
- Hysteresis on the published ceiling, to shrink digests. It was not built: it would remember old measurements.

## Bugs

- **Slight loss flapped a TV about 200 times an hour.** The test that varies the loss constant found it. At 30 ppm the goal
  needed the next tier up; when the loss dipped, consolidation took the viewer down again. No hold-down applied, because
  consolidation is not a link reason. A consolidation that undoes a move up for the link now counts as a drop for loss.
- **After a failed try at a lossy tier, the viewer fell to the bottom.** Its window still held the old tier's loss, which was
  blamed on the new one. Loss is ignored until a report has been measured on the new tier.
- **A ceiling meant "stay where you are" but was sent as a rate.** When the viewer changed channel or was raised before the
  next digest, the planner read the old rate as a limit and lowered it on an ample link; after a cut it could lift one without
  evidence. The whole-cluster simulation's `fresh` check found it. `compare` could not, having no delay between digest and
  record. Digests now name the ledger version that they saw, and a ceiling that no report supports is marked `UNPROVEN`.

## Cost

Over 2 million filters in one thread on a loaded machine: 7 ns a report and 45 to 64 ns a viewer for each digest, which is
about 0.2 core for the fleet.

## Still short

Office Wi-Fi alone, with TVs on it, has 15.9 moves. On the 3G and Puffer traces there are over 60. Under a lasting shortage
there are 18.6, most of them for budget and priority.

## Blaming the link for what it did not do

Three kinds of evidence were laid at the viewer's link wrongly.

**Other moves.** The rule for slight loss above took *any* consolidation after a move up for a failed try, also one for
`max_groups`. It now needs the loss to have eased since the move up. Holds were also kept as "the present tier", which on another
ladder meant a lower one at each channel change. We first let every tier given up for another cause skip the allowance for
swings, as one given up for budget does: 4.1 moves an hour for 4.0. Lifting the 12 s hold at a channel change gave 0.059
reversals for 0.054. Neither was kept.

**The uplink.** An overfull uplink drops the lowest precedences only, so three viewers in four never shared its loss. After a
cut-off under a cut, 13,845 of 20,000 viewers were lowered for their own loss. The agent knows its load and its link reading,
so it now says when the uplink is in doubt, and 35 are. A census by group was the alternative, but TVs on bad Wi-Fi share groups too.

**Pacing.** A paced stream's throughput is the tier's rate, so each move down justified the next. Such an `mtp` now counts as
a rate received, and a low rate without loss lowers nobody. With half the viewers paced, moves fell from 4.67 to 4.32 an hour,
as outages no longer lower them. One inflated report used to place a channel change, since the true ones counted as blips
beside it. Always going by the second best cost 0.025 moves an hour; disbelieving only a best of eight times the others costs nothing.

| `evening.yaml`, seeds 7101 to 7103, one planner | Mbit/s | At goal | Moves | Reversals |
|---|---|---|---|---|
| Before | 853.84 | 97.163% | 3.973 | 0.046 |
| After | 853.85 | 97.164% | 3.969 | 0.047 |

In `half-need.yaml` the same seeds differed by +0.40, -0.21 and +0.07 moves in 19.3, which is within what a seed changes.
