# A raised share missed a standing reading after a restart

**Found by** the `site-fixes` tester, a model, in [the new design of readings](../one-home-for-a-reading.md), before any release had it.

**How it showed.** With the monitor stopped and the forwarder restarted, raising `tv_share` left the budget where it was.

**Cause.** The new figure was assumed and bore the old date, so the agent kept the one that it had heard before.

**Fix.** A share that changes the lowest reading moves its date on.

**Test.** `LinkReadingsTest.aNewShareMakesASavedReadingNewsToAgents`.
