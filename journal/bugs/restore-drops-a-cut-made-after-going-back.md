# A restore drops a cut that was made after going back to 0.6.0 (open)

**Found by** the `centre` tester, a model, with `restore-drops-a-cut-made-under-060.py`.

**How it showed.** 0.6.0 was upgraded, backed up and taken back. A cut to 3 Mbit/s was then in force under 0.6.0. After that backup was restored, the budget was 100 Mbit/s, with no warning.

**Cause.** Since `b0b23107`, a backup's `declarations_sealed` assumes that no older release ran after it, so `LostDeclarations.believed` drops the unsealed cut.

**Not fixed.** No fix was tried, for lack of time. Ignoring the flag would again let a site make up declarations after any restore.

**Test.** `LostDeclarationsTest.aCutMadeAfterGoingBackOutlastsTheRestoreOfThisReleasesBackup` is expected to fail. The test before it differs only in that flag, and passes.
