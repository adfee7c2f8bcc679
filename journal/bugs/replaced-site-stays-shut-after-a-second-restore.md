# A site with a replaced machine stays shut after a second restore

**Found by** the `centre` tester, a model, with `replaced-site-never-opens.py`.

**How it showed.** After a restore, a site's dead machine was replaced by an empty one at a new address, which served. The same backup was restored again. After 25 s the site was still `no_agent`, changes were refused, and a cut was pending. The controller's log called the table outdated, and named `--role take_over`.

**Cause.** The first grant after a restore does not go past the epoch of `restored_opener`. The new table had epoch 1 against the backup's 3, so `OutdatedTables.isBehind` held. That came with `66034efd`.

**A fix that was tried and left out.** In `SiteLog.claim`, raising the claim's known epoch to the restored opener's makes the test pass. By the code, though, an empty spare that is granted the site while its owner is only away would then outrank that owner's true table. That would trade a shut site for lost viewers, and there was no time to test it or to run the simulations. `WriteIntake` would be the better place, since the epoch is then in the logged claim.

**Fix.** Epochs of two histories cannot be compared, but ledgers' versions can, since they go on from the generation's number. The backup now names the last opener's clock id and its ledger's version. A table is outdated if another owner opened it and its version is lower. No grant changes, so a spare outranks nobody.

**The same mistake the other way round.** The dead machine, with its higher epoch, passed for later than its replacement after the restore of a newer backup.

**Cost.** About 14 more bytes of backup for each site.

**Tests.** `OldForwardersTableTest.aMachineThatReplacedADeadOneAfterARestoreKeepsTheSiteThroughTheNext` was the expected failure. The test after it has the dead machine.
