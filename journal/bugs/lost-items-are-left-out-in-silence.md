# Lost channels and devices are left out without a word

**Found by** the model tester `restore-fixes4`.

**How it shows.** After a restore, the operator applies the backup's network with only an uplink changed, and is told that no viewer would be moved. A site then hands back a later device, which some tier has no score for, or a later channel that has a closed channel's groups.
It is dropped, and its viewer is parked. Nothing is in the audit trail, the log or `config history`.

**Cause.** The apply counts as a ruling on every channel that it names, changed or not. `GrowingCatalog` drops what clashes with those, `CatalogMerge` marks the lost catalog as taken in all the same, and `HandBack` writes a note only if the configuration changed.

**Beside it,** in one run: an agent of 0.4.0 that was paused across the restore and the apply never handed back a later channel. It replaces its copy with any catalog that comes without `restored_from`, as an applied one does. `LostHistoryTest.itDoesSoThoughANetworkWasAppliedBeforeItReported` is expected to fail. Its agent follows the rules of 0.4.0's `Controllers.onFrame`, and hands the channel back when nothing is applied.

**Leads from reading.** The join does not run `NetworkCheck`, so two sites could end with one name. A site that is added after a loss and never connects keeps retired keys trusted for catalogs (`Seals.isGenuine`).

**Fix.** What clashes with the operator's network stays out, and gets a `left out` audit entry. The entry names the rollback that gives [the network that the sites had](../joining-catalogs.md#the-unruled-network).

**A fix that was undone.** `YieldingMerge` let a lost catalog change or remove an item that the operator's file had only repeated. It [removed a watched channel](late-site-removes-a-watched-channel.md).

**What lost, on reading.** Borrowing the missing score mends only the device. Letting an apply rule only on what it changes breaks the documented rule.

**Cost.** The item's viewers are parked until the operator rolls back, and the sites give up their copies. The controllers' copy lasts as long as the undo.

**Tests.** In `OffersTest`: `anAppliedChannelStaysThoughALostOneTookItsGroups`, `aLostDeviceThatAnAppliedChannelHasNoScoreForComesBackWithTheUndo` and `whatMustStayOutIsAuditedAndCanBeRolledBackTo`.

**How it ended.** In 0.6.0 [the merging of catalogs was deleted](../newest-catalog-whole.md). No channel or device is left out of a catalog any more.
