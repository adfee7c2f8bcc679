# What the first corrections of 0.7.0 cost

We played one scenario on `2aed8faa` and `8c7f2f48` in turn, on 32 cores that ran nothing else. It has 100 sites of 667 viewers, a round trip of 10 ms, seed 2102 and no fault.
Every 3 s, ten more sites are cut to 30% of their need for 2 s, by the operator and by the link in turn. No run broke a promise. Times are in ms.

| | Before | After |
|---|---|---|
| A link's cut, p50 | 8.3, 7.7, 7.0 | 7.7, 7.9, 8.8 |
| A link's cut, p99 | 12.5, 12.8, 13.0 | 20.3, 17.5, 14.7 |
| An operator's cut, p99 | 69, 58, 54 | 92, 67, 77 |
| Joins and channel changes, p99 | 25.9, 26.3, 22.9 | 28.7, 27.3, 30.5 |
| CPU of the whole run, with the lab and the start, s | 740, 668, 621 | 922, 843, 826 |

So a link's cut takes about 5 ms more at p99, a join 3 ms more, and the run a quarter more CPU. The operator's ranges overlap.

We did not measure the fixes one by one, and do not know where the CPU goes. These are on the paths: paced links, the planner's barred rises, the marks of `basic` viewers, the governing ticket, and each shard's look at its sites once a second for the history.

## The last corrections

We played the scenario again on `76bf9f2f` and `699923c0`, for 36 s, with the nodes' folders in memory. No run broke a promise.

| | Before | After |
|---|---|---|
| Joins and channel changes, p50 | 14.6, 14.6, 14.6 | 34.0, 33.9, 33.4 |
| Joins and channel changes, p99 | 31.5, 31.3, 31.6 | 58.3, 55.3, 53.7 |
| A link's cut, p50 | 8.6, 8.4, 8.2 | 8.1, 8.4, 7.0 |
| A link's cut, p99 | 21.6, 21.9, 18.8 | 17.6, 15.8, 15.3 |
| An operator's cut, p99 | 77, 78, 88 | 102, 83, 66 |
| CPU of the whole run, s | 968, 826, 821 | 847, 829, 785 |

An admission takes 19 ms more at the median, and 24 ms more at p99. We put that down to [its second commit](asking-the-viewers.md), and keep it. Cuts and CPU are no worse. These sites have no bridge, so the note of each join in the kernel is not measured.
