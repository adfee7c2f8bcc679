# A restore brought withdrawn tiers back

**Found by** fresh seeds of the `restore` mix, 77310115 and 77310133, on `1449edfa`. It was never released, and 0.5.0 passes both.

**How it showed.** After a backup, the operator withdrew the lowest tiers with leave to park, and viewers were parked. After a restore from that backup, the catalog came back from the sites as it should. But the sites held the backup's channels over, and put viewers on tiers that were gone.

**Cause.** A site [puts off what would park a viewer](../changes-that-park.md), and takes the earlier definitions from the first kept configuration at or after its ledger's version. The ledger's version 2 had been lost. The next kept one was the generation's first, which is the backup's catalog under a new number.
So the site seemed to be going from the backup's catalog to the newest, and that without leave. Its parked viewers seemed to be parked by this change.

**Fix.** `SiteTerms.Wanted` names the versions from before the restore that already had the present catalog. A ledger of one of those is taken to have been planned under it. The settings already held both ends of that range.

**Options that lost,** on reading.

| Option | Why it lost |
|---|---|
| Let a hand-back count as leave to park | A site that trails the newest lost version would lose its guard. |
| Keep the catalog that was taken back among the earlier ones, under its lost number | A ledger of the backup's version would then match it, and lose its holdover. |

**What is left.** Nothing keeps the catalog of a lost version that was not the newest. A site whose ledger still has such a version may hold over the backup's definitions, if its viewers do not fit the newest catalog.
So may a site that is not replanned before the operator's next change, which clears the range. We know both from reading only. The site raises `change_put_off`, and an apply with `--allow-parking` ends it.

**Test.** `RestoreTest.tiersThatWereWithdrawnSinceTheBackupDoNotComeBackForTheViewersThatThisParked`, after a restore and after a recovery. Both failed before.
