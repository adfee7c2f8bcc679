# An undone apply still overrules the sites (partly open)

**Found by** the model tester `restore-fixes5`.

**How it shows.** After a restore, and before the sites report, an operator applies a network and undoes it. Then one of these follows, still before they report.

| Then | Harm | State |
|---|---|---|
| Another apply | A lost channel or device that the undone apply had added too stays out, with no audit entry. | Fixed |
| Another apply | The same for a lost site. | Open |
| A backup and its restore, or a recovery | The undo counts as an ordinary apply, so the sites' later uplinks, ladders and policy are lost. | Open |

**Cause.** Dates never fall, so the undo is itself a dated ruling. The sites win only while [the unruled network](../joining-catalogs.md#the-unruled-network) runs, and another apply or loss ends that.

**Fix.** An undo records no removal of its own (`DatedCatalog.historyOfUndo`). A copy of the undone version still cannot bring its items back, since the catalog allows for that version and lacks them.

**Why the rest is open.** Both leads lost on reading, and neither was built. A site's entry has one date and no gaps. If the undo gave the old date back, a site that had connected during the apply would hand the undone entry back.
If the unruled network outlived a second loss, it would take that entry in as well, since it is then from before the generation. Telling them apart needs the undone versions as new saved state, and no tester was left for that.

**Tests.** In `OffersTest`, `whatAnUndoneApplyHadAddedComesBackThoughAnotherApplyFollows` failed before. `aSiteThatAnUndoneApplyHadAddedComesBackThoughAnotherApplyFollows` and `anUndoneApplyOverrulesNothingAfterASecondRestore` are expected to fail.

**How it ended.** In 0.6.0 [the merging of catalogs was deleted](../newest-catalog-whole.md). An apply now waits for the sites, so there is nothing to undo.
