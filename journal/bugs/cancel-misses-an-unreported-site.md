# `budgets --cancel` missed a site that had yet to report

**Found by** the `keeper` tester, a model (keeper-3).

**How it showed.** A cut had been planned after the backup, and one of its sites was away at the restore. The list left that site out, the cancellation succeeded, and the site later parked its viewer.

**Cause.** The list called only sites without a quorum unknown.

**Fix.** An unreported site is unknown too, so the command withdraws there as well.

**Test.** `RestoredClusterTest.nothingPassesForKnownThatAnUnreportedSiteMayContradict`.
