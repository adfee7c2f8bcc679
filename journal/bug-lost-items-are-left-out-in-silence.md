# Lost channels and devices are left out without a word

**Found by** the model tester `restore-fixes4`.

**How it shows.** After a restore, the operator applies the backup's network with only an uplink changed, and is told that no viewer would be moved. A site then hands back a later device, which some tier has no score for, or a later channel that has a closed channel's groups.
It is dropped, and its viewer is parked. Nothing is in the audit trail, the log or `config history`.

**Cause.** The apply counts as a ruling on every channel that it names, changed or not. `GrowingCatalog` drops what clashes with those, `CatalogMerge` marks the lost catalog as taken in all the same, and `HandBack` writes a note only if the configuration changed.

**Beside it,** in one run: an agent of 0.4.0 that was paused across the restore and the apply never handed back a later channel. It replaces its copy with any catalog that comes without `restored_from`, as an applied one does. `LostHistoryTest.itDoesSoThoughANetworkWasAppliedBeforeItReported` is expected to fail. Its agent follows the rules of 0.4.0's `Controllers.onFrame`, and hands the channel back when nothing is applied.

**Leads from reading.** The join does not run `NetworkCheck`, so two sites could end with one name. A site that is added after a loss and never connects keeps retired keys trusted for catalogs (`Seals.isGenuine`).

**Fix.** `YieldingMerge` asks [the unruled network](joining-catalogs.md#the-unruled-network) what the file only repeated. A repeated item that is in the way takes its date from before the apply, so that the lost catalog changes or removes it.
What clashes with a real change still stays out, and gets a `left out` audit entry, which names the rollback that brings it back.

**What lost, on reading.** Borrowing the missing score mends only the device. Letting an apply rule only on what it changes breaks the documented rule.

**Cost.** A channel that the operator's file named can be removed, if the lost cluster had removed it and reused its groups or name. After a real clash the item's viewers are parked and the sites give up their copies; the controllers' copy lasts as long as the undo.
An item that an earlier hand-back has changed no longer counts as repeated, and nor does one after a second loss. Both cases are audited.

**Tests.** In `OffersTest`: `aRepeatedChannelGivesWayToTheLostOneThatTookItsGroups`, `aRepeatedChannelGivesWayToTheOneThatHasALostDevicesScore` and `whatMustStayOutIsAuditedAndCanBeRolledBackTo`. They failed on the old code, and the tester's script passes.
