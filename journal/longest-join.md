# Why a join took seconds after a controller failed

**Problem.** In the sweeps of 0.3.0 the longest join was over 4 s, against about 2 in 0.2.0, though no fault lasted over 1 s.

**Set-up.** Three controllers and three site machines of four cores each, 10 ms apart, all virtual and noisy; one controller's machine ran at about
60% of the others' speed. `failover_sweep.py mixed --sites 300 --cut 6 --storms 6 --every 6`. Joins were listed from the history by half second, shard and site.

## The trace

The slow joins were all in shards that a controller led from 5 s after its restart. They stayed slow for up to 10 s after the fault had ended, and the worst were at
sites whose budget was binding. In one run of 0.3.0, site 23 got no answer for 4.5 s, then refusals for overload, and then one answer every 0.4 to 1.6 s.

1. **The cold controller won, and kept, shards that a warm one could have led.** It counted as warm until its first drill. Two that were both warming up tied, though one was 5 s old
   and the other 23. A leader that was warming up even handed shards back to a colder one.
2. **A slow leader settled one request for each round of its shard.** Since 0.3.0 a binding budget makes [each request a record](one-thing-per-record.md), and a turn ends after 1 ms.
   Each turn began with one site's review, a new leader owes every site one, and in cold code a review outlasts the turn. 0.2.0 settled all of a site's requests in that one record.
   This part comes from reading the code against the trace; no profile of a single turn was taken.
3. **Its loops waited for a core for half of their time,** behind three compiler threads.

## Changes

| Build, each adding to the last | Joins p50 / p99 / max, ms |
|---|---|
| 0.3.0 | 25 / 1,079 / 5,808 |
| [Voting while loading](voting-while-loading.md), under Shenandoah | 25 / 1,551 / 8,987 |
| The same under ZGC | 23 / 464 / 1,063 |
| Grades of coldness, and [memory ahead of the heap](controller-gc.md#freezes-while-the-heap-grows) | 20 / 188 / 525 |
| Reviews get an eighth of a busy shard, and turns grow to 8 ms with a backlog | 20 / 182 / 756 |
| Real-time priority for the loops, pulse and log (not kept, but for the pulse) | 19 / 116 / 461 |
| As kept, with a class archive and other work on commits and links | 23 / 461 / 1,433; 21 / 286 / 914 |
| 0.3.0, between those two | 24 / 858 / 3,408 |

These are single runs, and the fourth row also has other work on the sites' side. The runs as kept are worse than the fourth and fifth rows, and I did not find out whether that is noise. The fifth shows no gain of its own, as expected once no cold controller leads. It is kept for
when all are cold, or the machine is crowded.

**Real-time loops lost under overload.** With all 3,000 synthetic sites cut, nine real-time threads on four cores starved the machine's network threads. The governor demoted them,
saw calm, and let them back, so the controllers lost each other every 1.25 s: 236 terms were won in that storm, against 2 without. The trial is `f9ace7ac`.

## What stands between this and the floor

The goal of 21 ms at p99 is not met. On these machines 0.3.0 has 78 ms with no fault at all, on two-core controllers, and this build 54. Noticing a pause takes 15 to 30 ms, and the request then needs two more trips between site and controllers.
The first answer from a shard came 80 to 430 ms after a kill or an isolation. After a pause that leaves only a controller of 5 s to commit with, it came after 230 to 980 ms, though the pause was noticed at once: the election and every commit then
wait for that follower, which is starting its API and its warm-ups in uncompiled code. Spreading those out was not tried.
