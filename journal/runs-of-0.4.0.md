# The runs of 0.4.0

[The manual](published-for-0.5.0.md#speed) has the headline. This note has the rest, and says where the release is worse than the last.

The new build is `e651b657` on the fleet. Two fixes followed, which the independent check called for: `2d07f301` shortens the patience with a late pulse from 2 s to 1.7, and `c772a91a` concerns overrides.
The storms on the quiet machine ran just before those, and the small cases after. The old build is `5c7a680c` with the lab's changes `318eeec7`, `910ee438` and `684d761f`. It lacks `50d4fddd`, since it has no real-time threads, and `f2b0928f`.
Those two lower the new build's figures without changing the product: by [5 ms at the median](waiting-for-a-core.md#the-lab-had-to-follow) where the lab's monitor would queue behind real-time threads, and by 1.6 ms for the uplink at a site of 5,000. Each build is judged by its own checker.

## The full fleet

Each of 24 site machines carried 125 sites, their viewers and another machine's standby. The machines lost 2 to 7% of their time to other tenants, and simulation campaigns ran on the same farm during the first four runs.
The runs are in the order in which they ran. Times are p50 / p99 in ms.

| Build | Link cuts | First link storm | Operator's cuts | Joins | Refused | Agents'; forwarders' cores | Unread reports |
|---|---|---|---|---|---|---|---|
| Old | 26 / 3,000 | 26 / 69 | 89 / 2,480 | 2,527 / 40,960 | 456,122 | 23.3; 2.3 | 0.5% |
| New | 8.7 / 41 | 10 / 40 | 81 / 695 | 698 / 10,199 | 300,696 | 18.8; 2.9 | 0 |
| Old | 23 / 3,000 | 26 / 88 | 79 / 349 | 482 / 15,467 | 327,229 | 22.7; 2.6 | 0.7% |
| New | 8.5 / 92 | 11 / 92 | 53 / 3,000 | 700 / 18,186 | 194,251 | 19.3; 3.1 | 0 |
| Old | 44 / 3,000 | 24 / 72 | 138 / 3,000 | 1,313 / 62,161 | 468,148 | 23.1; 2.2 | 0.9% |
| New | 9.5 / 91 | 12 / 46 | 135 / 3,000 | 2,171 / 41,910 | 313,790 | 19.9; 2.9 | 0 |

**Both builds are far worse here than 0.3.0 was in [its own runs](runs-of-0.3.0.md),** so the machines differ, and only the comparison counts. A restarted controller kept about three of its four cores busy for 25 s, and one is restarted every 18 s.
The old build's 3,000 is one or two storms of the twelve, in which sites did not fall back and the cut ended first. We believe that they had no quorum. In its other link storms the p99 was 41 to 118, against 29 to 258.

Two milder pairs ran once each:

| Case | Build | Link cuts | Uplink | Operator's cuts | Joins | Takeovers | `priority` | Lag |
|---|---|---|---|---|---|---|---|---|
| 1,750 sites on 14 machines, the same faults, `4ad8e075` | New | 9.0 / 50 | 7.0 / 26 | 33 / 68 | 79 / 1,548 | 104 | 0 | 17 |
| | Old | 19 / 62 | 12 / 36 | 43 / 171 | 131 / 2,888 | 0 | 3 | 9 |
| 3,000 sites, six storms with a controller paused | New | 9.2 / 39 | 6.8 / 22 | 43 / 90 | 73 / 1,204 | 380 | 10 | 18 |
| | Old | 26 / 135 | 17 / 106 | 45 / 161 | 46 / 1,047 | 155 | 0 | 54 |

With all sites cut to half, the new build gave 194 / 1,217, the uplink 82 / 329, and joins 1,482 / 20,382. It had 4,500 needless changes of controller and 157 takeovers.
With an agent killed, paused or lost in six storms, link cuts took 11 / 566 and joins 61 / 9,904, and the longest request 30 s. The old build did not run these two.

## Where it is worse

- **Needless takeovers on starved machines.** The old build had none in most runs, and the new one some in each. The two cases that we read were one slow machine, whose standby took its sites at the start and lost them again later. That doubles the standby's machine's work.
  The rehearsal and the class archive are new work at a start, and either may be the cause. We did not trace it.
- **The lab's viewers run later,** since real-time threads go ahead of them. That is part of the joins' figures, and perhaps of the findings. Joins with three data centres or a slow leader took 116 to 282 ms, against 93 to 137, while the lab lagged 60 to 179 ms, against 26 to 72.
- **Forwarders use a fifth to a third more CPU on the fleet,** and controllers up to a tenth more.
- **A large site recovers slowly from mass loss.** With `net.core.rmem_max` at 4 MiB the lab's sockets dropped 33,000 datagrams of a site of 50,000, and its p99 was 1,072 ms against 405. A lane now repeats at most 4,000 assignments a second, which we take for the cause.
  With 32 MiB it was 77 against 428. That run's requests had a p99 of 23 s against 11, and the other's 9.6 s in both builds.
- **The demo on 2 cores without real-time priority** fits in 1.3 to 1.6 s, against 0.4 to 0.8 in 0.3.0, and 0.3 to 1.1 with it. We did not trace that.

## The quiet machine

The storms are `tools/failover_sweep.py mixed --sites 600 --cut 12 --storms 6 --every 6`, with seeds 7331 to 7333 and `--agents 4 --lanes 2`.

| | New | Old |
|---|---|---|
| Link cuts, median | 5.5, 5.9, 6.7 | 12.4, 13.1, 12.3 |
| Cold start, s | 10.0, 10.1, 9.4 | 13.9, 13.3, 13.6 |
| Agents' cores | 2.9 in each | 4.3, 4.2, 4.3 |
| Forwarders'; controllers' cores | 1.2 to 1.3; 5.6 | 1.2; 5.6 to 6.0 |
| Sites that changed controller with no fault | 0, 100, 0 | 0, 50, 0 |

The other four cases ran side by side on 6 to 9 cores each, with their controllers and lab, so all but the lone site lagged. Two of the old build's runs were cut short by our time limit.

| Case | First cut | Later cut | Later cut, old |
|---|---|---|---|
| One site of 667, cut at 12 and 27 s | 9.6, 9.1, 8.5; the uplink the same | 5.3, 5.8, 5.7 | 14, 14, 24 |
| A site of 5,000 | 24, 30, 21 | 21, 18, 18 | 54, 43, 66 |
| Its four neighbours, cut 2 ms later | 49, 24, 24 | 16, 15, 13 | 44, 30, 58 |
| 12 of 48 sites, with 20 ms between controllers | 43, 36, 31 | 22 in each | 62, 59 |
| The same, with a leader on half a core | 43, 40, 35 | 26, 20, 26 | 55, 63 |

An operator's cut took 28 to 46 ms in the last two cases, against 63 to 133. A burst of 84,000 changes a second on synthetic sites, with no round trip, gave joins a p99 of 19, 16 and 20 at `bec2e97e`, and 50, 18 and 16 just before the shards shared a thread.

The first working version was not run again.
