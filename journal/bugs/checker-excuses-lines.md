# The checker left screens with a recent request out of a line's load

**Found by** the `planner` tester, a model, and by reading.

**Cause.** Surveys once could not know of a request under way, so the checker left out every screen that had asked in the last 5 s. The planner has since [owned the load](../who-owns-a-lines-load.md). The checker also believed the reason `SHARED_PORT` of a viewer that had no port.

**Fix.** The excuse is deleted, and that reason needs a line with a mate or a rate.

**Tests.** `LineMatesTest.aMateCountsFromTheMomentThatItJoins` and `onlyAScreenThatSharesALineIsMovedForOne`.
