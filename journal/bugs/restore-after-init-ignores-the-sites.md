# A restore after an `init` ignored what the sites held

**Found by** the `keeper` tester, a model (keeper-7).

**How it showed.** A cluster was made anew from a file, and changed. The backup then turned up and was restored, which undid the later channels, an uplink and an override.

**Cause.** Of another founding's settings, only standing orders were taken. That is right for a cluster that was just made from a file.

**Fix.** A restored cluster takes a later catalog of any founding that its keys have sealed, and a site's own settings if they are of a later generation.

**Test.** `OffersTest.aRestoreTakesBackWhatOneWithoutABackupHasSent`.

**A regression.** I had noted as a cost that a site from before the `init` could hand back its catalog. The `centre` tester, a model, showed it with a trial's site (centre-3). Another founding's catalog then counted only if a generation had numbered it by the clock. That still let one through from an earlier cluster which had itself been restored.

**How it ended.** [Nothing crosses between foundings any more](../one-cluster-one-name.md), and a restore without a backup keeps the lost cluster's. `OffersTest.aRestoreTakesNothingFromAnEarlierTrial` has both kinds of trial.
