# `init` in place of a restore awaits no site

**Found by** the `keeper` tester, a model (keeper-1 and -9).

**It is open.**

**How it shows.** A site that is away at the `init` overwrites, on its return, what the new cluster has confirmed meanwhile. If the network has never changed, no ports table is handed back.

**Cause.** `init` cannot tell a first founding from a second, so it begins no generation. Both have the same `founding`, and the lost cluster's counters pass for later ones.

**Options that lost,** on paper. Awaiting every site after every `init` would refuse a new user's first changes of the network until all sites are built. A founding that becomes unique at the first change would part a recovered copy from its own sites.

**Test.** `OffersTest.aRulingOfAClusterThatWasMadeAnewOutlastsALateSite` and `StoredPortsTest.aClusterThatIsMadeAnewAsksAnOpenSiteForItsTable` are expected failures.

**What to try next.** No fix has been built. Let the API stamp the settings with the time of their first change, and seal that into what sites keep. A copy with an earlier stamp is then a lost cluster's, and everything ruled here goes on top of it. An override at a site that this cluster has never heard must also be answered `pending`.
