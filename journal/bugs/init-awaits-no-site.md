# `init` in place of a restore awaits no site

**Found by** the `keeper` tester, a model (keeper-1 and -9).

**How it showed.** A site that is away at the `init` overwrites, on its return, what the new cluster has confirmed meanwhile. If the network has never changed, no ports table is handed back.

**Cause.** `init` cannot tell a first founding from a second, so it begins no generation. Both have the same `founding`, and the lost cluster's counters pass for later ones.

**Options that lost,** on paper. Awaiting every site after every `init` would refuse a new user's first changes of the network until all sites are built. A founding that becomes unique at the first change would part a recovered copy from its own sites.

**Fix.** [`init` makes another cluster](../one-cluster-one-name.md), which the old one's sites refuse. `restore --network` takes its place, and awaits every site.

**Tests.** `OffersTest.aRulingOfAClusterThatWasMadeAnewOutlastsALateSite` was an expected failure, and now founds its clusters as `init` does. The test after it has the same ruling after the new restore. `StoredPortsTest.aRestoreWithoutABackupAsksAnOpenSiteForItsTable` was the other, with `init` in that restore's place.
