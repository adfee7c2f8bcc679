# A restored cluster forgot a revoked certificate at its next restart

**Found by** the `upkeep` tester, a model.

**How it showed.** The restored cluster listed the revocation. After a restart it did not, and the revoked agent was given a site and a new ticket key.

**Cause.** Revocations that agents brought were enforced and listed, but only kept in memory.

**Fix.** `LostSettings` commits every revocation that the controller enforces and the settings lack. The API lists only what is committed.

**Test.** `OffersTest.aRevokedCertificateIsCommitted`.
