# A repeated `cluster add` handed out half a key folder

**Found by** the `upkeep` tester, a model.

**How it showed.** After Ctrl-C, the repeat exited with 0 and named a folder without a key. The newcomer could not start, and `keys renew` failed for the whole fleet.

**Cause.** The files were written one by one, and the repeat asked only whether the folder existed.

**Fix.** A new folder is written under a hidden name and renamed. `enrolController` keeps a folder only if it loads, which also mends one that an earlier release left. [Renewals](interrupted-renewal-wedges-keys.md) share the code.

**Test.** `KeyFoldersTest.aControllerIsEnrolledAgainOnlyIfItsFolderIsNotWhole`.

**Cost.** None.
