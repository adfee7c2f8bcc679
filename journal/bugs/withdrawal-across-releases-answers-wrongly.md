# A withdrawal of 0.4.0 was confirmed and ignored

**Found by** the `site-fixes` tester, a model, in [the new design of readings](../one-home-for-a-reading.md), before any release had it.

**How it showed.** 0.4.0's `monitor --withdraw`, under another certificate of the site, exited with 0 and left the reading standing.

**Cause.** It withdraws by giving no figure, which now meant only that this monitor knows no limit.

**Fix.** A monitor that names no run keeps the documented meaning. The other way round, a forwarder of 0.4.0 withdraws without confirming, and the new command reported a failure. A forwarder now says in its first frame that it confirms. With one that does not, the command succeeds once there has been time for a refusal, as in 0.4.0.

**Test.** `LinkReadingsTest.theWithdrawalOfAnEarlierReleaseEndsAnyStoppedMonitorsReading` and `CapacityReporterTest`.
