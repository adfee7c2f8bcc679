# A controller that was restored alone trusts an old disk, whatever its `--peer`

**Found by** the model tester `tester-restore-fixes`. It came with [the fix for a lone restored controller](bug-lone-restored-controller-never-serves.md). It is open, and no fix has been tried.

**How it shows.** A cluster was restored as one controller, and grown back to three at the old addresses. The founder then started, cut off, on its disk from when it was alone. It confirmed a revocation, which was lost.

**Cause.** `DirectoryCheck` skips the addresses that the restore left out, at every start.

**What to try.** Have the operator drop those addresses from `--peer` at the restore, so that nothing need be skipped.

**Test.** `tools/known-bugs/restore/lone-restored-founder-ignores-peers.py`, which is expected to fail.
