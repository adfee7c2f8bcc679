# A crowd wakes into a shortage

## The problem

When most boxes of an agent's sites woke together and their links were then halved, the checker found viewers that were lowered "though they could have had" a higher tier, or
whose room went to lower priorities. No node had failed. The lab had always run late in such runs, so the lab, the checker and the product were all under suspicion.

The simulation settled that, since nothing is late there. Up to 10 sites it found nothing, in 48 seeds. At 40 sites, with 11,000 sleepers on one lane, all six seeds failed, with 26 findings.
So the cause was in the product, and grew with the crowd. We changed no rule of the checker.

## The causes

A box's clock stands still while it sleeps. Its reports then look as old as its sleep was long, and count for nothing until it has said Hello. The planner treats it as unmeasured, so it cannot move up into an open group when its own is closed.

| Cause | Change | Effect by itself |
|---|---|---|
| Late viewers were asked for a Hello at 500 a second, a rate meant for congestion. One that found the allowance spent lost its turn for 2 s. After a sleep of about 9 s or more, its first prompt report then drew a second Hello. | A Hello stays due until it comes, and is asked for at 10,000 a second. The first one after a report that is too old for the filter gives a new reading. The pauses grow only with Hellos that did not help. | The six seeds above: 26 findings, then none. On real processes (below): 69, then 3 and 1. |
| 10,000 a second was itself too slow. A trace of every report showed 24,000 viewers still being asked 4 s after their wake, at exactly that rate, and the viewer of the one finding among the last. | Each Hello that answers a call pays for another call, with about 500 outstanding. | Together with the next row: no finding in two runs. We did not run it alone. |
| The lab gave a viewer its Welcome when a late lane got to it. The viewer's clock was then behind by that wait, by 160 ms for the traced viewer, and over a second draws another Hello. | The viewer takes the time at which the datagram reached the machine. | See above. |
| The lab woke one site's sleepers and sent their requests before it woke the next site's. The last slept through the cut, and missed their assignments. | A lane wakes all of them first. | The p99 time to fit at the three wakes fell from 718, 618 and 399 ms to 65, 54 and 31. |

The real runs had 30,000 viewers on one lane, of which 80% slept for 12 s, three times. A cut came 0.2 s after each wake, and half of the woken changed channel. All processes shared six cores of a busy machine, and each figure is from one run.
Release 0.5.0 left 3.1% of the reports unread there, and the first change 0.3%. In the last run the sites were within their links after 26 ms at most, and a fourth cut, with nobody waking, had a p99 time to fit of 12 ms.
So a wake still costs a cut some tens of milliseconds on such a machine. We do not know how much of that is the lab's, whose lane ran 0.7 s late.

With all four changes, the scenario that had first shown the findings passed on nine cores of that machine, in five of five fresh seeds at 30 sites and two of two at its full 100.
At full size the p99 time to fit was 108 and 105 ms, and the lab still ran 1.1 and 1.5 s late. On six cores, with only the first change, one of four runs at 30 sites failed for 46 refusals as `OVERLOAD`.
A lane of 60,000 viewers kept every promise in two simulated seeds; we did not play it on real processes.

`scenarios/crowd-wakes.yaml` plays such a wake. The tests are `ClocksTest.aWakeCostsOneHello`, `aCrowdThatWakesTogetherIsSoonMeasured` and `DatagramShedderTest`.

## What lost, and wrong guesses

- **One allowance for all Hellos, also while the lane is behind.** It was simpler, but a lane that is behind makes reports late by itself, and `OverloadTest` rightly failed.
- **Running the nodes under `nice`** whenever there are over 3,000 viewers a core (`87f09bf3`). At 20,000 viewers on six cores the lab's lag fell from 1,412 and 1,315 ms to 142 and 576. But the median time to fit rose from 37 and 28 ms to 224 and 229, and one agent dropped 8% of its datagrams.
- **We expected one slow spot in the lab.** A profile showed none. Its lane got a third of a core beside the compilers of eleven JVMs, and spent that on datagrams.
- **We took the longest times to fit in the simulation, about 1 s at 180 sites, for the wake's.** The same cut without any sleep has them too. They are beyond the p99, which is 2 ms, and we did not trace them.
- **Letting the checker excuse a viewer until it has been welcomed again** would have ended every finding. But the agent decides when to ask, so that trusts the product. We did not build it.

Eight further simulated scenarios, of three seeds each, had no finding after the first change. They had sleeps of 0.9 to 20 s, reports that were 1.5 and 4.5 s late, paced viewers, and shared lines.

## Left open at first

While a lane is behind it asks no woken viewer for a Hello, so a rush of requests puts their measurements off by its length. That was 1.3 s in the traced run.
A lane that stays behind for several seconds, and yet drops nothing, would still show these findings. [A later change](bugs/room-taken-from-a-lossy-viewer.md#how-it-ended) asks then too.
