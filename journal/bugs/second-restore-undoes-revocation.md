# A backup of an unreported site undid later overrides there

**Found by** the model tester `cluster`.

**How it showed.** After a restore, a viewer was made premium at a site that had not reported, and a backup was taken. The viewer was later revoked. Restoring that backup made it premium again.

**Cause.** The backup held the list of rulings that were to go on top of the site's own, and the next generation applied it once more.

**Fix.** A new generation notes the version of the keys under which such rulings were waiting. A site is sent keys only after it has been heard, so one that has reached that version has had the rulings. They go on top only for a site that has not.

**Test.** `OffersTest.aRulingInABackupOfAnUnreportedSiteCountsOnlyIfTheSiteNeverHadIt`.
