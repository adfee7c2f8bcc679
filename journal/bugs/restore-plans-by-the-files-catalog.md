# A restore without a backup planned for a moment by its file's catalog

**Found by** the `refound` tester, a model (refound-2), in [the new restore](../one-cluster-one-name.md).

**How it showed.** A viewer was raised onto a disabled tier, and lowered again 117 ms later, when the site's catalog had been handed back.

**Cause.** On reading: an agent that dials again may claim before it has read the controller's catalog, and so before it hands its own back. After other restores the commit of the site's report holds that claim up. Here the report is committed first, since it names the cluster.

**Fix.** While the catalog is still the file's, a claim waits up to 5 s for one, as that of an agent without a catalog does.

**Test.** `ContinuityTest.afterARestoreWithoutABackupAClaimWaitsForTheCatalogThatItHasOvertaken`.
