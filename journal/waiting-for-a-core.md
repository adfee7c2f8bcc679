# A cut mostly waited for a core

## The problem, and how we knew

`tiercast stages` showed that a cut on a site host at peak took 22 ms at the median, against 7 on an idle machine. No stage stood out: each of them was two to ten times its idle time.
The host had a load average of 10 on four cores, and was 25 to 30% idle all the same. A cut wakes some ten threads in a row, and each queued behind a lane, a compiler or the lab's viewers.

All figures here were measured on virtual site hosts of 4 cores, each with 125 sites, their simulated viewers and another host's standby. Two or three sites of a host were cut to 30% in each storm.
Their kernel packs threads onto few cores, so other machines may queue less.

## Comparing on noisy machines

Two runs of one build gave medians of 31 and 56 ms, and a run takes three minutes. So a trial build chose its variant by the second of the machine's monotonic clock, and storms came every 1.137 s.
All variants then share one run's machines and compiled code. Each figure below is from 12 to 43 cuts on one host, and both hosts are given.
They are the stage log's times until the last viewer's datagram was sent, without the first storms.

## What gained

| Until all are told, p50 / p90 in ms | One host | The other |
|---|---|---|
| As it was | 22 / 38 | 21 / 41 |
| [Datagrams sealed during the sync](telling-in-a-burst.md) | 19 / 28 | 25 / 39 |
| Those, from sender threads | 25 / 52 | 23 / 30 |
| The sweep in slices, alone | 23 / 38 | 28 / 45 |
| All three | 27 / 42 | 31 / 58 |
| All three, and scheduler slices of 0.1 ms | 24 / 50 | 23 / 32 |
| All three, and nice -15 | 23 / 53 | 21 / 35 |
| All three, and `SCHED_FIFO` | **7.5 / 12** | **6.3 / 10** |

We had expected the three changes to the agent to win, and priority to add little, since nice had not helped in earlier trials. It was the other way round. Nice changes a thread's share of a core, and not how soon it gets one.
The changes to the agent pay only once the queueing is gone:

| Each adds to the row above | One host | The other |
|---|---|---|
| As it was, with flat sessions and rules for cohorts | 16.7 / 54 | 31.4 / 51 |
| `SCHED_FIFO` | 8.9 / 12.9 | 10.2 / 15.3 |
| Sealed during the sync | 8.1 / 13.7 | 12.3 / 21.1 |
| Sender threads | 7.4 / 11.0 | 10.8 / 19.4 |
| The sweep in slices | 6.0 / 8.7 | 8.7 / 12.8 |

The second host's syncs were slow in the third and fourth rows. Without real time, a further run found no difference between the old agent and the new: 26 / 55 against 26 / 43, and 35 / 83 against 41 / 76.

## The design

`WorkUrgency` ranks the threads on a cut's path. The process needs `LimitRTPRIO`, which the units set, or root. It goes without, and says so once, if it is refused or was started under `nice`.

A real-time thread that never sleeps starves the collector and the compiler that it depends on, and the machine's other programs. `RealTimeGovernor` therefore looks four times a second, and makes all of a node's threads ordinary
if one used over 75% of a core, or all together half of the machine. They return after a calm second.
The first governor judged that by CPU alone, and an overloaded thread looks calm once it gets only a part of a core. It came back every 1.25 s, which broke a controller's links when all sites were cut. A thread that is never asleep now counts as busy.
We did not use `RLIMIT_RTTIME`, which kills the process.

`SiteSweep` replaces a tick that advanced every site in one task, surveys included. It lets the lane read its sockets every 0.1 ms, and stands aside for up to 25 ms while a fallback is saved.
Reading the waiting reports does not stand aside, because a socket with the kernel's default buffer would overflow.

## Whole runs, and the price

These are the summary's figures for 250 sites on two such hosts, in eight storms with a controller paused in each. The same build ran in turn with and without `nice -n 1`, which turns real time off. The first pair is an earlier build.

| p50 / p99, ms | Link cuts | The uplink | Joins | Agents' and forwarders' cores | The lab's lag, p99 |
|---|---|---|---|---|---|
| Real time | 13.7 / 24 | 11.5 / 24 | 18.6 / 139 | 2.07 + 0.97 | 111 |
| Without | 37 / 156 | 26 / 83 | 20.5 / 194 | 1.95 + 0.74 | 45 |
| Real time | 10.9 / 19.8 | 7.8 / 16.6 | 18.1 / 169 | 1.91 + 0.91 | 140 |
| Without | 24 / 140 | 16 / 76 | 17.4 / 135 | 1.52 + 0.61 | 28 |
| Real time | 10.4 / 18.6 | 8.2 / 13.6 | 18.6 / 131 | 1.81 + 0.90 | 107 |

The sites use 13 to 32% more CPU. We believe that a thread that waits for a core gathers larger batches, but did not count them. The lab's viewers pay too, and their lag is part of the joins' p99.
With all 125 sites of one 8-core machine cut to half, the p99 was 170 ms against 774 and 988 without real time. Joins took 4.0 s at p99 against 2.8 and 2.9, with the lab's lag at 3.9 s against 2.

## Compiling the planner sooner

The plan took 0.7 ms under the old drills, and 1.3 to 1.9 after [a rehearsal](rehearsing-a-cut.md) replaced them. `large-site.options` now scales the compiler's thresholds by 0.03 for the planner and the ledger. These are the same whole runs, in the order played:

| ms | Before | Before | After | Before | After |
|---|---|---|---|---|---|
| The plan's median on each host | 1.5, 1.8 | 1.3, 1.6 | 0.9, 1.5 | 1.3, 1.9 | 0.9, 1.4 |
| Link cuts, p50 / p99 | 10.9 / 19.8 | 10.4 / 18.6 | 7.5 / 16.0 | 9.5 / 15.7 | 7.9 / 19.0 |
| The uplink | 7.8 / 16.6 | 8.2 / 13.6 | 6.1 / 16.0 | 7.7 / 13.1 | 5.7 / 15.2 |

The median gained, and the p99 did not. With 12 sites on 8 cores the plan gained 0.2 ms, which the whole cut did not show.

## What did not gain

- **Shorter turns of the loop's task queue,** 0.1 ms in place of 0.5: the reading still took 0.6 ms to reach the plan.
- **Senders ahead of the lanes** halved the telling in one run, and gained 0.5 and 3.7 ms in all. In two more runs the next site's confirmation waited as much longer, and the whole was 1.3 and 0.5 ms slower. The lanes stay ahead.
- **Sparing the kernel its packet ids** (`IP_PMTUDISC_DO`), 6% of a send in its profile, did not show.
- **Real time for the JVM's own threads** was not built. Pauses took under 0.1% of a process's time, and fell into one of some 150 cuts.

## The lab had to follow

The lab's thread that plays the link monitor also dates deliveries, and now queued behind the product's threads. It got the real monitor's priority in `50d4fddd`.
With the product unchanged and equal stage times, that took the summary's median from 13.8 to 8.2 ms, and the uplink's from 12.4 to 5.6, in one run each. That gain is the lab's.
`910ee438` dates each datagram by its own stamp, where a batch had taken its last one's. It was not timed alone.

## What is left

The goals at peak, 15 ms at p99 and 9 for the uplink, are missed on these machines, and so is 5 ms for a site alone. This profile is from before the planner was compiled sooner.

| Median ms after the first storm | Floor | At peak, two hosts | p90 | 12 sites on 8 cores |
|---|---|---|---|---|
| To the forwarder | 0.12 | 0.4, 0.4 | 0.6, 0.7 | 0.55 |
| To the agent | 0 | 0.6, 0.5 | 2.7, 4.0 | 0.6 |
| Plan | 0.2 | 1.5, 1.8 | 3.0, 4.1 | 1.25 |
| Back, and the check | 0 | 1.3, 1.3 | 1.7, 2.4 | 1.2 |
| Sync | 0.38 | 1.1, 1.5 | 6.4, 6.0 | 1.2 |
| Deliver and confirm | 0 | 0.8, 0.7 | 2.2, 3.8 | 0.6 |
| Tell | 0.5 | 2.4, 3.0 | 4.1, 5.2 | 1.7 |

On these machines a hop between processes takes 0.5 ms, and the sends alone 1.0 on four idle cores. So this design cannot go much below 5 ms here, whatever the load.
The tail at peak has two sources: a lane plans its two or three cut sites one after another, and a later site's sync waits for an earlier one's. We did not trace the slowest syncs.
The step that would remove most is to let the forwarder plan, which saves two hops. It would need the catalog, the lease and the agent's trust in the table.
