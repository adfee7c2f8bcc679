# Real time for a controller's shards, log and datagrams

A model's report on the commit "Run a controller's shards, log and datagrams in real time", against the build before it. Both builds had throwaway counters.

Three controllers and the lab shared six cores with other people's builds and tests, which left the cores over 95% busy. The host stole 1 to 7% of them, and the data was in memory.
A sampler read each thread's policy and its times every quarter of a second or so. The other load varied, so these figures show kinds of behaviour, and measure no speed.

## Verdict

Nothing broke. There was no hang, and no change of leader without a fault in the new build once the audience had joined. Two runs are too few to rule out a rare failure.

## A kill and a pause

`tiercast run` played 8 sites and 2,556 viewers for 16 s, with the quick compiler only and no rehearsals. The order was new, old, old, new. Every run kept every promise.

| | New | Old |
|---|---|---|
| Joins, p50 in ms | 27, 25 | 40, 40 |
| Joins, p99 in ms | 180, 495 | 367, 469 |
| Operator cuts, p99 in ms | 281, 287 | 598, 340 |
| The one link cut, p50 in ms | 38, 121 | 30, 28 |
| The lab's lag, p99 in ms | 71, 47 | 30, 28 |
| A restarted controller is ready, in s | 12.7, 10.3 | 12.0, 12.5 |
| The shards' threads waited for a core, in s | 8, 5 | 139, 141 |
| They ran, and of that in the kernel, in s | 23 (5.2), 25 (5.0) | 19 (2.3), 19 (2.6) |
| The history's thread ran, in s | 3.1, 3.0 | 3.1, 2.9 |

- **The lab's viewers and the link cut were later in both new runs.** Ordinary threads on the same cores pay for the change. The link cut of 121 ms was not traced.
- **The shards probably spin at times.** In one sample, all three threads named for shards used 0.7 to 0.8 of a core each, much of it in the kernel, as yielding is. By the next sample it had ended. No stack was taken.
- Each controller counts only its own threads against the cores, so three on one machine put fifteen in real time. Together with the other nodes' threads they took at most about five of the six cores in any sample.

## Cold starts

Two pairs of starts with 24 sites and the optimising compiler did not finish within their limits of 70 and 60 s, in either build. The new build got further in both.
In the first pair, which had rehearsals, the new build's APIs were up after 45 to 54 s and the old one's after 55 to 64 s, with 36 and 28 leaderships gained for 12 shards.

## A burst with heavy queries

`tiercast synthetic` played 300 sites while 24 callers asked without rest, once for each build. Its time limit ended it before it printed its figures.
The new build changed no leader during the queries and answered 774; the old one changed 12 and answered 156. In both, every query for the channels or the report timed out or was refused as one too many.

## Not tried

`tiercast up` runs no controller, and its nodes' priorities keep their numbers, so it was only read. None of CI's jobs was run.

## CI's jobs that now have such threads

| Cores | Jobs |
|---|---|
| 6 | `outside-check/restarts`, `upgrade-from-0.6.0` and `upgrade-from-0.7.0` |
| 8 | `RunIT`, `AcrossMachinesIT`, `SyntheticSitesIT`, `VideoIT`, `EarlierGuideIT` and `MulticastGuideIT` |
| 14 | `OutsideCheckIT` |

The outside check excuses late answers when a node's working threads have waited for a core. The shards' threads now hardly wait, so that excuse will come less often, and it does not watch the threads of the API, the handshakes or `cluster`.
The other jobs have four cores or fewer, and that includes the known bug of starved controllers.
