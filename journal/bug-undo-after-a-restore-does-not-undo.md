# After a restore, the printed undo does not undo

**Found by** the model tester `restore-fixes4`. It is open.

**How it shows.** After the backup, an uplink is lowered and a tier withdrawn. After the restore, the operator applies a file that adds a channel, reads the warning, and runs the printed `config rollback` before any site has reported.
The backup's uplink and tier stand, and the viewer is raised above the last confirmed uplink.

**Cause.** The rollback counts as one more ruling on everything (`SiteOrigins.onConfig`, `DatedCatalog.historyOf`). It restores the contents of a version, and not their dates.

**A lead.** A rollback to a version from before the loss could put that version's dates back too, so that the sites' later entries win again. But the manual also offers a rollback as the way to insist on the backup's network, so only the sites that are still unheard may be treated so.

**Test.** `tools/known-bugs/restore/undo-does-not-undo.py`, which is expected to fail.

[A fix has been built](held-fix-for-undoing-an-apply.md), and is held back.
