# A request that waited seconds to be planned was not refused

**Found by** the `stress` tester, a model. At a site of 40,000 whose budget bound, 4,000 viewers changed channel at once. Most waited over 3 s, the last 7.7 s, and none was refused as `OVERLOAD`.

**Cause.** The leader timed how long the site had waited for its turn, and that started afresh after every turn. While the budget binds each request takes a record, so a site can get all its turns and still fall ever further behind.

**Fix.** Each request keeps the time of its first copy. It is refused once it has waited 1 s under this leader, or [longer at a higher priority](overload-refuses-critical-for-basic.md).
Under a steady overload the head of the line is always just that old, so every turn could go on refusals. We first avoided that by refusing all behind it too, which hit every priority. Now a turn that refuses also plans.
Time under an earlier leader does not count, or a failover would refuse requests that the new leader can plan at once.

**Test.** `ShardOverloadTest.aSiteThatGetsItsTurnsButFallsBehindHasItsBacklogRefused`.

**Cost.** A burst that used to be admitted late is now partly refused, and those viewers must ask again.
