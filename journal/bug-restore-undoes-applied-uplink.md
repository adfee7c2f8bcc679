# A network that was applied after a restore left the history

**Found by** the `controller-fixes` tester, a model, in [the new design of restores](generations.md), before any release had it.

**How it showed.** A returning site's entry replaced the one in a network that the operator had just applied, and that version could not be rolled back to.

**Cause.** A hand-back kept only the generation's first configuration for a rollback.

**Fix.** It keeps an operator's too. The entry itself is still replaced if the applied one equals the backup's. An operator who exports the restored network and changes a channel does not mean to undo every site's later entry, and the call cannot tell the two apart. That is a known issue.

**Test.** `OffersTest.anOperatorsVersionStaysForARollbackWhenASiteHandsItsEntryBack`.
