# After a restore, the report took an unreported site for empty and well

**Found by** the `nightshift` tester, a model (nightshift-7).

**How it showed.** Two viewers were parked at a site whose agent was down during a restore. The report showed no harm, no cut-off and no gap.

**Cause.** The history counted the restored, empty ledger as the site's.

**Fix.** An unreported site counts as cut off. If the backup or the log knows that it was once opened, its shard's minutes are also not whole.

**An option that lost.** A gap for every unreported site would never end where one has not been built.

**Cost.** A dead site keeps its shard's answers `incomplete` until it is removed from the network.

**Test.** `RecordedEventsTest.aSiteThatHasYetToReportAfterALossIsAGapOfItsShard`.
