# After a restore, the printed undo does not undo

**Found by** the model tester `restore-fixes4`.

**How it shows.** After the backup, an uplink is lowered and a tier withdrawn. After the restore, the operator applies a file that adds a channel, reads the warning, and runs the printed `config rollback` before any site has reported.
The backup's uplink and tier stand, and the viewer is raised above the last confirmed uplink.

**Cause.** The rollback counts as one more ruling on everything (`SiteOrigins.onConfig`, `DatedCatalog.historyOf`). It restores the contents of a version, and not their dates.

**A lead.** A rollback to a version from before the loss could put that version's dates back too, so that the sites' later entries win again. But the manual also offers a rollback as the way to insist on the backup's network, so only the sites that are still unheard may be treated so.

**Fix.** The controllers keep [the network as it would be with no apply since the loss](../joining-catalogs.md#the-unruled-network). A rollback to the version that the first apply replaced gives that network, also after the sites have reported. A rollback to the running version still confirms it.

**Why the lead lost.** The policy has no date of its own to give back, and after a second loss a site's copy of the undone version would win.

**Cost.** The undo ends when its version leaves `config history`, at a further restore or recovery, or if the settings exceed 6 MiB after trimming. In the last two cases a rollback is an ordinary apply again.
`config export` of that version still shows the backup's contents, and the rollback's preview shows what it will give. A rollback that [races with a hand-back](rollback-is-not-what-was-shown.md) gets a conflict. In two cases [the undone apply still rules](undone-apply-still-rules.md).

**Tests.** In `OffersTest`: `anApplyThatIsUndoneBeforeTheSitesReportOverrulesNothing`, `anApplyCanBeUndoneAfterTheSitesHaveReported` and `anApplyAfterAnUndoRulesAgain`. They failed on the old code, and the tester's script passes.

**How it ended.** In 0.6.0 [the merging of catalogs was deleted](../newest-catalog-whole.md). An apply now waits for the sites, so there is nothing to undo.
