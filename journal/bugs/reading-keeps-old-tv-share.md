# A standing link reading kept the old `tv_share`

**Found by** the `desk` and `record` testers, both models, separately.

**How it showed.** `tv_share` went from 1 to 0.5 while a pushed reading stood. The budget stayed at twice what TV was allowed until the next push.

**Cause.** The API multiplied by the share on arrival, and the ledger kept only the product. A stopped monitor's reading had the same fault, since the forwarder applied the share only at each beat.

**Fix.** A reading keeps the whole link's rate, and `Budgets.withTvShare` works out TV's part. The product is still stored, so every release reads the same budget from the same record. [The design](../one-home-for-a-reading.md) has the alternatives and the cost.

**Test.** `BudgetsTest.aStandingPushedReadingFollowsTheShareBothWays` and `LinkReadingsTest.aStoppedMonitorsReadingFollowsTheSitesShare`.
