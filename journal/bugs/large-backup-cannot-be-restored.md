# A large backup could not be restored

**Found by** the `desk` tester, a model.

**How it showed.** With 3,000 sites and 32 sources, `backup` wrote 12 MB, and `restore` refused it: the settings may take 7 MiB.

**Cause.** The backup's declarations became part of the first directory, and stayed there.

**Fix.** `restore` writes them into each shard's first snapshot, as ledgers without an owner (`RestoredLedgers`). The backup's format is the same, so those of 0.4.0 restore. Replication could already found a shard from chunks, and nothing used that.

**Test.** `LostHistoryTest.aBackupWhoseDeclarationsWouldNotFitTheSettingsIsRestored`.
