# A restore after an `init` ignored what the sites held

**Found by** the `keeper` tester, a model (keeper-7).

**How it showed.** A cluster was made anew from a file, and changed. The backup then turned up and was restored, which undid the later channels, an uplink and an override.

**Cause.** Of another founding's settings, only standing orders were taken. That is right for a cluster that was just made from a file.

**Fix.** A restored cluster takes a later catalog of any founding that its keys have sealed, and a site's own settings if they are of a later generation.

**Test.** `OffersTest.aRestoreTakesBackWhatAClusterThatWasMadeAnewHasSent`.

**Cost.** A site that has been away since before the `init`, and alone has the last catalog of those days, can now hand that to a restore of the newer cluster.
