# A second upgrade takes a stale `catalog` file for lost history (open)

**Found by** the model tester `ops4`.

**How it shows.** An upgraded cluster is restored and changed. All nodes then go back to 0.4.0, on the backup from before the upgrade, and a network is applied there. At the next upgrade the abandoned network's channels replace it.

**Cause.** 0.4.0 leaves the forwarder's file `catalog` alone, and numbers its versions far below those of a generation. `Offers` takes the higher version for a loss that nobody has declared.

**Why it is open.** The controllers get the same input when their own disks have gone back to a copy from before the upgrade, and then the catalog must be taken. Only the forwarder could know that 0.4.0 has run on its disk since the file was written.
That needs a mark which 0.4.0 erases, and a rule that drops what may be the only copy of a catalog. It was not built, since no tester was left for it.

**What avoids it.** Deleting the file `catalog` from each forwarder's data folder on the way back. The tester's control run does that, and passes.

**Test.** `OffersTest.aNetworkThatWasAppliedAfterGoingBackOutlastsTheNextUpgrade` is expected to fail. It shows the controllers' side, so a fix in the forwarder would need a test there in its place.

**How it ended.** In 0.6.0 [the merging of catalogs was deleted](../newest-catalog-whole.md). Going back to 0.4.0 is no longer offered, and its test went with that. Every release since numbers its versions from the time of day after a restore.
