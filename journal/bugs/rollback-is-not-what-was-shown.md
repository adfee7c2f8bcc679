# A rollback gives something other than its preview

**Found by** the model tester `restore-fixes5`. It is open. It came with [the undo](undo-after-a-restore-does-not-undo.md), and was in no release.

**How it shows.** The undo of an apply is previewed. A site reports, but the apply overrules all that it brings, so no version is made. The rollback is then accepted under the preview's `base_version`, gives another network, and parks a viewer.

**Cause.** The version did not cover the unruled network, which is what the undo gives.

**A fix that was undone.** A hand-back that changed the unruled network's contents made a version (`5a5209af`), so that the stale `base_version` got a conflict. The model tester `restore-fixes6` showed two new bugs from those versions, which had the same contents as the one before.
A `config rollback` without a number said "No difference" and left a viewer parked, in the plain case of a restore and one wrong apply. And after several applies, such a version pushed the undo's own target out of the history.
Both are worse than a race between a preview and its call, which gives what a fresh preview would have shown. The fixer had named the first as a cost; a tester had to show how plain it was.

**What lost, on reading.** A second token in the preview would not protect a program that sends only `base_version`. An export that shows the unruled network would change what a past version was, and leave no way to get the backup's network as a file.

**Tests.** `OffersTest.aHandBackThatChangesOnlyWhatTheUndoGivesMakesAVersion` is expected to fail. `noCatalogReplacesOneThatAnOperatorHasAppliedSince` demands the same version again, and fails with the undone fix.

**How it ended.** In 0.6.0 [the merging of catalogs was deleted](../newest-catalog-whole.md). A rollback gives a stored version and nothing else, and every hand-back that changes the network makes a version.
