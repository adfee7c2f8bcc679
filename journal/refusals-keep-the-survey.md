# Records that the planner did not write

## The problem

The planner keeps a survey of a site's channels from one record to the next, and trusted it only if the ledger had the version that it expected. A leader that is overloaded refuses old requests in a record of its own.
That raised the version, so the next request paid for a survey and a review of the whole site, which made the next refusal likelier. A site of 50,000 refused 99.4% of its requests in this way, and its run passed.

## The options

| Option | Verdict |
|---|---|
| The leader tells the planner of each such record. | A throwaway trial admitted 3.5 times as many requests under overload. But every writer of a record must remember to call it, and may call it wrongly. |
| The planner writes the refusals itself. | It does nothing for empty records that only use up a version. Not built. |
| The ledger knows the last record that a plan rests on, its `planVersion`. | Chosen. No caller has anything to do. The clock of reviews goes by it too. |

It also closed a hole. If the planner's record was lost, and an empty one took its version, the planner noticed only when the load or the number of viewers differed. `OthersRecordsTest` has both cases.

This is the CPU of one channel change at half of a site's need, in µs, with warm caches. The builds ran side by side on a busy machine, twice.

| Viewers | 667 | 5,000 | 20,000 | 50,000 |
|---|---|---|---|---|
| Release 0.5.0 | 62; 36 | 146; 84 | 468; 299 | 1,321; 789 |
| The same, behind a refusal | 821; 489 | 4,796; 2,949 | 19,357; 12,144 | 39,120; 27,877 |
| Now | 64; 41 | 192; 100 | 686; 332 | 2,050; 1,138 |
| The same, behind a refusal | 75; 42 | 180; 100 | 674; 303 | 1,569; 661 |

A change with no refusal before it was 3 to 55% slower than in 0.5.0, with the same allocation. The newer build has other changes to the ledger too, and we did not find out which one costs that.

## The lab

A run now fails if a request is refused as `OVERLOAD` after the cold start, with no fault in the 20 s before. The summary counts refusals by reason, since the budget's and the overload's had been one figure.
