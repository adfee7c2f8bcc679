# A join and a neighbour's raise together overfilled their line

**Found by** the `record` tester, a model (`join-beside-a-raise-overfills-line.py`). 18 of 240 lines of 8 Mbit/s were taken to 10.

**Cause.** The agent judged a request by the delivered tiers, which lack the records on their way. The planner judged raises by the last survey's lines, which lack the newcomer.

**Fix.** The planner judges both, on the end of its chain ([the design](../who-owns-a-lines-load.md)).

**Test.** `CrowdedLineTest.aJoinGetsWhatARaiseOnItsWayLeaves`.
