# A site that a second change put back after a restore was not awaited

**Found by** the model tester `tester-restore-fixes`. It was not run on 0.4.0, which hands back no overrides.

**How it showed.** A revocation there was answered `not_watching` while the site was away. The site's own overrides then replaced it, and the viewer was admitted.

**Cause.** `SiteOrigins` awaited an added site only until the first change of the network.

**Fix.** Every site that is added is awaited, unless it already has been in this generation. See [the design](../joining-catalogs.md).

**Cost.** The controllers cannot tell a new site from a lost one, so after a loss a new one is `site_unreported` too until its agent connects.

**Test.** `OffersTest.aSiteIsAwaitedWhicheverChangePutsItBack`.
