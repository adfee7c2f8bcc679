# A second restore lost an override that was in force

**Found by** the `keeper` tester, a model (keeper-6).

**How it showed.** Monday's backup was restored, and a viewer revoked. Then Tuesday's was restored, and the revocation was gone.

**Cause.** A site's overrides have a plain counter, which both histories had brought to 1.

**Fix.** The version of the ticket keys already leaps with each generation, and is sealed with the overrides. If it shows that the site's are from a later generation than the backup, they count, whatever the counter says.

**An option that lost.** Letting the counter leap too. It is added to the keys' version, from which the next generation is numbered, so that would have run hours ahead of the clock.

**Test.** `OffersTest.anOverrideOutlastsTheRestoreOfABackupThatHasCountedFurther`.

**A regression.** At first the site's table replaced the backup's. The `centre` tester, a model, showed that an `init` in between then wiped the backup's revocations (centre-1). The two are now joined, with the site's on top (`OffersTest.aBackupsOverrideOutlastsARestoreWithoutIt`).

**Cost.** An override that only the other history has cleared comes back, as it did before.
