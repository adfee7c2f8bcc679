# A join commits a network that no operator could apply

**Found by** the model tester `restore-fixes5` (scores), and by `restore-fixes4` from reading (names).

**How it shows.** After a hand-back, channels have scores for a device that is gone, or two sites have one name. The network's export and the undo of the next apply are then refused.

**Causes.** [`YieldingMerge`](late-site-removes-a-watched-channel.md) could remove a device from under the last version's channels, which `CatalogMerge` takes as valid together.
And sites hand back their entries one by one, from different versions, with no look at the others' names.

**Fix.** The first went with `YieldingMerge`. `SiteNames` leaves a name to the latest entry, and the other site goes without one, with a `left out` audit entry. The unruled network is treated alike.

**What lost, on reading.** Running `NetworkCheck` on the join and refusing it would lose the site's uplink and overrides for the sake of a name.

**Cost.** If two sites had swapped names, one has none until it reports too, and the audit entry stays.

**Tests.** `JoinedNetworkTest` runs `NetworkCheck` and `AddressPlan` after each step of 500 random histories of networks that mostly clash. It failed before, as did `aNameThatTwoSitesClaimGoesToTheLaterOne` and `sitesThatHadSwappedTheirNamesGetThemBack` in `OffersTest`.
