# A request that waited seconds to be planned was not refused

**Found by** the `stress` tester, a model. At a site of 40,000 whose budget bound, 4,000 viewers changed channel at once. Most waited over 3 s, the last 7.7 s, and none was refused as `OVERLOAD`.

**Cause.** The leader timed how long the site had waited for its turn, and that started afresh after every turn. While the budget binds each request takes a record, so a site can get all its turns and still fall ever further behind.

**Fix.** Each request keeps the time of its first copy. Once the next one in line has waited 1 s under this leader, it is refused with all behind it.
We did not refuse only those that are 1 s old. Under a steady overload the head of the line is then always just that old, so every turn would go on refusals and nobody would be admitted.
Time under an earlier leader does not count, or a failover would refuse requests that the new leader can plan at once.

**Test.** `ShardOverloadTest.aSiteThatGetsItsTurnsButFallsBehindHasItsBacklogRefused`.

**Cost.** A burst that used to be admitted late is now partly refused, whatever its priorities, and those viewers must ask again.
