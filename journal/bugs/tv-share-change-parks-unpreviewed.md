# `config apply` parked viewers after a preview that moved nobody

**Found by** the `desk` tester, a model.

**How it showed.** Halving `tv_share` at a site whose monitor read a shrunken link was previewed as `0 would be moved`, and parked two of four viewers without `--allow-parking`.

**Cause.** The preview changed the base budget and kept the monitor's reading. The real change reached that reading later, in the forwarder, so no code in the controllers knew its effect.

**Fix.** The ledger notes which part of the whole link the reading is. The preview and the leader both call `Budgets.withTvShare`, though [a site that knows its link has the last word](lowered-share-commits-for-ever.md). Scaling by the old and new `tv_share` alone would be wrong, since the monitor's own 0.94 may be the one that binds. [The design](../one-home-for-a-reading.md) has the alternatives and the cost.

**Test.** `BudgetsTest.aMonitorsReadingFallsOnlyWithAShareBelowItsOwn`.
