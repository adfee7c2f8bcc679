# Screens in homes were lowered on too few reports

**Found by** [two of ten evenings](../ten-evenings.md), and by four of five runs of `homes.yaml` or its start on five crowded cores, with one finding of `priority` each. The fifth had a quieter machine.
Each time a viewer had reported on time, and the agent had fewer of its reports than it had sent.

## Lowered past an open group

All four runs showed this, and so did the evening 9306. We logged each such lowering with all that the agent knew.

| Run | Viewer | What the agent had |
|---|---|---|
| 1 and 2 | Paced, in a home | Not logged. In the first, the site had stored nothing for 2.3 s. |
| 3 | Reports capacity, in a home | One report of the four that were due. The site did not count as slow. |
| 4 | Paced, in a home | One report, dated 1.4 s ago, though it was sent 0.2 s ago |

A lane that has been behind sends its Ticks late, and so must date reports early for some seconds more. [The second look](lowered-for-want-of-a-survey.md) is for that, but it left out paced viewers, screens on shared lines, and sites that had caught up.

- A paced viewer now rides, as a trial, on one report of a stream that arrives whole.
- A screen's second look bears its lines' limits, as a request does, and the planner holds the ride to them. One that its line's division has capped gets none.
- A screen is waited for only while it has no fresh report at all. Waiting until its reports showed room was what once held sites for 3 s.
- A plan for which no request waits gets a second look at any site, but no wait. Viewers that a request has just placed are left out there, or a crowd that wakes would have most reviews planned twice.

The simulation did not show this in about 150 seeds of three scenarios. It takes a crowd that keeps regrouping channels, which the new mix `arrivals` has: its seeds 8 and 18 showed it. `OwedRidesTest` has five cases that fail without the mend.

## Giving way to a raise at half the rate

The evening 9308 had a lowering for `SHARED_PORT`, 4 s after a takeover. Its history is lost, but the simulation showed the same once agents were killed while they stalled, with phones on weak Wi-Fi. That is now the mix `takeovers`.

In its seed 2, a new agent had three reports from a phone, of about 8 Mbit/s, and two from a tablet, of 19. Two reports support raises to half of what they show, so the line counted as 9.4 Mbit/s. The phone's raise then fitted only if the tablet gave way. A second later both fitted.
A screen now keeps its tier while its reports are too few and show more than the line's rate for raises, unless the line fails.

## Lowered before it was heard

In seed 14, the first two screens that a new agent heard both overflowed their own Wi-Fi. That passed for the line's overflow, and the third was lowered as a silent one.
A line now waits up to 3 s for a screen that its agent has inherited and never heard, or until a mate has been heard four times. A line that does fail in a takeover is fitted that much later, but only if such a screen stays silent.

In seed 85 of `arrivals` the same befell a screen whose reports were fresh, but would not outlast a slow log. The line waits for that one too.

`SharedLineTest` has a case for each of these three.

## What stays

| Seeds of `arrivals` | Lowered wrongly | Raised late | Refused as `OVERLOAD` |
|---|---|---|---|
| 60, before | 4 | 2 | 1 |
| 100, with the first three mends | 3 | 3 | 1 |
| 100, with all, and [a fifth](caps-outlast-their-record.md) | 0 | 3 | 1 |

On real processes, `homes.yaml` then kept every promise with the seeds 7811 to 7813, on five cores that it saturated. The goal was ten seeds. What the second looks cost was not timed.

The stores of `arrivals` take seconds, and the checker is not told. The late raises, of 11 s, are not traced.

By reading, at a site that no longer counts as slow, a plan for requests still takes no second look. Nor does a screen ride if a line's halved rate has capped it.
