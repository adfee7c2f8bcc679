# An admission took a waiting viewer's room

**Found by** the checker, five times in [two runs of an early planner](../passed-over.md) on real processes, of 84 sites together. Their histories are gone, so those five cannot be traced.

**A cause that fits.** That planner settled several requests in one record, where one could end a claim and the next take its room. It was mended within the hour, and a record now [does one thing](../one-thing-per-record.md) while the budget binds. We cannot show that this was the cause.

**Whether today's planner does it.** We played the same scenario in the simulation: 667 viewers at each site, a channel change every 10 s, and budgets of 50%, 20% and 5% of need, for 55 s.

| Planner | Sites | Cases of `priority` | Findings |
|---|---|---|---|
| The early one, in the larger run | 60 | 1.4 million | 4 |
| Today's | 120 | 4.9 million | 0 |
| Today's, without the test of claims in `Admission.seat` | 9 | 0.2 million | 912 |
| Today's, with that test blind below 400 kbit/s | 6 | 0.3 million | 0 |

At the old rate, 120 sites would have shown about seven. The third row shows that the checker still reports this very fault. The fourth shows that a small run can miss a small error, so the verdict rests on the size of the second.
We therefore take the bug for gone. The old runs were on real processes and ours was not, but [the evenings of 600 sites](../runs-of-0.7.0.md) had no such finding under today's design either.

**Test.** `PriorityFuzzTest` judges every admission for it (`PriorityOracle.judgeTakenRoom`).
