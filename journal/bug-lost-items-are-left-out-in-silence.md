# Lost channels and devices are left out without a word

**Found by** the model tester `restore-fixes4`. It is open.

**How it shows.** After a restore, the operator applies the backup's network with only an uplink changed, and is told that no viewer would be moved. A site then hands back a later device, which some tier has no score for, or a later channel that has a closed channel's groups.
It is dropped, and its viewer is parked. Nothing is in the audit trail, the log or `config history`.

**Cause.** The apply counts as a ruling on every channel that it names, changed or not. `GrowingCatalog` drops what clashes with those, `CatalogMerge` marks the lost catalog as taken in all the same, and `HandBack` writes a note only if the configuration changed.

**Beside it,** in one run: an agent of 0.4.0 that was paused across the restore and the apply never handed back a later channel. It probably offers only a catalog that is at least as new as the controllers'. That has no test, since it needs the old program.

**Leads from reading.** The join does not run `NetworkCheck`, so two sites could end with one name. A site that is added after a loss and never connects keeps retired keys trusted for catalogs (`Seals.isGenuine`).

**Test.** `tools/known-bugs/restore/left-out-in-silence.py`, which is expected to fail.

[A fix has been built](held-fix-for-undoing-an-apply.md), and is held back.
