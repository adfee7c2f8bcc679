# A restore brought back retired ticket keys and revoked viewers

**Found by** the project's own records, and shown on real processes by the `upkeep` tester, a model.

**How it showed.** After a restore, a ticket of a retired key was admitted, and a revoked viewer got a ticket. The site had known better, but the restored cluster's keys replaced its own.

**Cause.** Nothing but the marks of tokens was handed back.

**Fix.** Sites hand back their overrides and the numbers of live and retired keys, and are sent no keys before that is committed. If the backup's key was retired, the cluster makes a new one. A key that was made after the backup is named without its secret, and each site keeps its own part, so those tickets work on. See [the design](../generations.md).

**Test.** `OffersTest.aRetiredKeyStaysRetiredAndALostOneStillWorks`, `aSitesOverridesComeBackUnderThoseOfAnOperatorSince`, and two tests in `KeyringTest`.

A revoked token still works until one site is in touch, since no controller can know of it before. `--revoke` covers that. Sites still remember only the last 500 revocations, which matters only if a backup has more tokens than that which were revoked since.

**A second find,** by the model tester `cluster`. A key was made and retired after the backup. The first site to report knew both, and the cluster noted neither, since it had no such key. A site that had been away then named the key as working.
The cluster now notes every retired key that a site names. `OffersTest.aKeyThatOneSiteKnowsAsRetiredDoesNotComeBackFromAnotherThatWasAway` shows it.
