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
