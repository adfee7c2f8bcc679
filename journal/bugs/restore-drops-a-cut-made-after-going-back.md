# A restore drops a cut that was made after going back to 0.6.0

**Found by** the `centre` tester, a model, with `restore-drops-a-cut-made-under-060.py`.

**How it showed.** 0.6.0 was upgraded, backed up and taken back. A cut to 3 Mbit/s was then in force under 0.6.0. After that backup was restored, the budget was 100 Mbit/s, with no warning.

**Cause.** Since `b0b23107`, a backup's `declarations_sealed` assumes that no older release ran after it, so `LostDeclarations.believed` drops the unsealed cut.

**Fix.** The way back is a restore, after which the old release sends every site sealed settings under a higher version of the keys, and without the count of revoked tokens that this release adds. A site that hands such a copy back has proved that an older release ran after the backup, so `HandBack` clears the flag in the commit that hears the site.

**Options that lost.** Ignoring the flag would let a site make up declarations after any restore. So would believing any old release's copy, since a site can keep the one from before the upgrade.

**Cost.** After such a restore, sites are taken at their word until they have reported, as under 0.6.0.

**Tests.** `LostDeclarationsTest.aCutMadeAfterGoingBackOutlastsTheRestoreOfThisReleasesBackup` was the expected failure. Its agent kept no keys, which no real one does, and so sent the same bytes as the liar of another test. It now has the keys that 0.6.0 sends. `keysFromBeforeTheUpgradeProveNoGoingBack` guards the other side.
