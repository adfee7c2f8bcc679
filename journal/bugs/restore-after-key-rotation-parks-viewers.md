# A restore refused the catalog after a rotation of ticket keys

**Found by** the `operator` tester, a model.

**How it showed.** After the backup the operator rotated the ticket key, retired the old one and added a channel. The restored cluster lacked the channel, and its viewer was parked.

**Cause.** The catalog was sealed only under the live master keys, of which the backup had none. The offer was dropped without a word.

**Fix.** The last 32 retired keys stay in the settings, and seal too. They are believed only while the cluster is taking back what it has lost. A refused catalog is logged. It costs one more HMAC of the catalog for each retired key, when it is announced.

**Test.** `OffersTest.theCatalogIsTakenBackThoughTheBackupsOnlyKeyHasBeenRetired` and `noSiteCanMakeUpWhatItHandsBack`.

The tester proposed a secret that never rotates. No existing backup would have had it.
