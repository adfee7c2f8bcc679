# A rollback gives something other than its preview

**Found by** the model tester `restore-fixes5`. It came with [the undo](bug-undo-after-a-restore-does-not-undo.md), and was in no release.

**How it shows.** The undo of an apply is previewed. A site reports, but the apply overrules all that it brings, so no version is made. The rollback is then accepted under the preview's `base_version`, gives another network, and parks a viewer.

**Cause.** The version did not cover the unruled network, which is what the undo gives.

**Fix.** A hand-back that changes the unruled network's contents makes a version, with an audit entry that says why. The stale `base_version` then gets a conflict. The second look that `ConfigCalls` took at the target is deleted.

**What lost, on reading.** A second token in the preview would not protect a program that sends only `base_version`. An export that shows the unruled network would change what a past version was, and leave no way to get the backup's network as a file.

**Cost.** There can be a version with the same contents as the one before it. A `config rollback` without a number then finds nothing to change; the printed undo has the number. `config export` still shows the version as it ran, and the manual says so.

**Test.** `OffersTest.aHandBackThatChangesOnlyWhatTheUndoGivesMakesAVersion` failed before. `noCatalogReplacesOneThatAnOperatorHasAppliedSince` demanded the same version; it now demands the same contents, the same date on the catalog, and that the apply stays in the history.
