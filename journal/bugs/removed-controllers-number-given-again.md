# A removed controller's number was given again

**Found by** the model testers `upkeep` and `desk3`, both by reading. Neither showed harm on running processes.

**Cause.** `cluster add` took the lowest number above the members' that had no key folder. With the folder of a removed controller tidied away, a newcomer got its number, while the old machine still had a valid certificate of that name.

**Fix.** The authority's folder keeps an empty file for each controller that it has issued keys to, and such a number is passed over. A counter in the directory would be lost by a restore, while certificates outlast one.
Keys that 0.4.0 issued have no such file until they are renewed, so their folders must stay.

**Test.** `KeyFoldersTest.aRemovedControllersNumberIsNotGivenAgainOnceItsFolderIsGone`.
