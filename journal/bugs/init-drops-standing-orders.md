# `init` in place of a restore dropped disabled tiers and channels' rules

**Found by** the `oncall` tester, a model.

**How it showed.** The controllers were made anew from the running network's file. Disabled tiers and rules were gone, though every site held them.

**Cause.** They are in the catalog, and a catalog from another founding was ignored whole, so that the operator's file counts. But they are in no file.

**Fix.** `StandingOrders` carries them from one network to another. `config apply` did that in code of its own, and now shares this. The new cluster takes them from the newest lost catalog, unless its operator has given any since.

That fix has since given way to [a restore without a backup](../one-cluster-one-name.md), which takes the whole catalog.

**Test.** `OffersTest.aRestoreWithoutABackupTakesTheWholeNetworkFromTheSites`.

**Work that was thrown away.** The tester also found three ways to lose a shared link's budget. I mended them by joining each source's calls across the link's sites, and the scripts passed. Shared links were then taken out as half built, and the fix went with them.
