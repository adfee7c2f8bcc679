# A recovery parked the viewers of a newer channel

**Found by** the `operator` tester, a model.

**How it showed.** The third copy had missed a `config apply`. The command said that nobody loses the picture, and the viewer of the new channel was parked.

**Cause.** Only `restore` marked the settings as lacking a catalog, so after a recovery no agent handed one back.

**Fix.** An agent hands its catalog to any controller that sends an older one, and a recovery begins a generation as a restore does. The ledger waits until the catalog is committed. See [the design](../generations.md).

**Test.** `OffersTest.aRecoveryNumbersPastWhatWasLostAndTakesTheCatalogBack`, and the recoveries of the `restore` mix.

Taking any newer catalog at any time had a trap: a cluster made anew by `init` with the old keys would have had its network replaced by the old cluster's. The settings now carry a hash of the first configuration, and a catalog from another founding is only numbered past.
