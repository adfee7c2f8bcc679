# A controller that was restored alone trusted an old disk, whatever its `--peer`

**Found by** the model tester `tester-restore-fixes`. It came with [the fix for a lone restored controller](lone-restored-controller-never-serves.md).

**How it showed.** A cluster was restored as one controller, and grown back to three at the old addresses. The founder then started, cut off, on its disk from when it was alone. It confirmed a revocation, which was lost.

**Cause.** `DirectoryCheck` skipped the addresses that the restore left out, at every start.

**Fix.** It skips them only while the directory is still the one that `restore` wrote. `restore` and `/readyz` say what to take out of `--peer`.

**Cost.** A cluster that stays alone, and keeps dead addresses in `--peer`, waits at its next restart, as any other cluster of one does. That cannot be avoided: it has the same disk, flags and messages as the founder in the bug.
The tester's script made just that restart in its set-up, so it was rerun with no `--peer` at that one step, and passed.
A copy of the folder from before its first start is the same as running `restore` again.

**Options that lost.** Skipping nothing, as the tester proposed, would make the restore itself hang with the flags of 0.4.0's manual. Refusing `cluster add` at an old address would forbid the plainest way to grow back.

**Test.** `OldDirectoryTest.onlyTheFirstStartAfterARestoreWaitsForNoPeerThatWasLeftOut`.
