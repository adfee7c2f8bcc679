# A recovery lost settings that the sites knew

**Found by** the project's own records, and shown on real processes by the `upkeep` tester, a model.

**How it showed.** After `cluster recover` a revoked token worked, though a site that knew of the revocation was in touch. A `pending` budget was lost too.

**Cause.** Only a restore took anything back from the sites but ledgers.

**Fix.** A recovery begins a generation, and takes back all that a restore does. It leaves the last operator token until another is granted, since there is no backup to start again from with `--keep`. See [the design](../generations.md).

**Test.** `RestoredTokensTest.aRecoveryRevokesATokenAgainButLocksNobodyOut`, `LostHistoryTest`, and the recoveries of the `restore` mix.

**What stays.** The script's budget is for a site without an agent, and was only ever on the two lost disks. Nothing can bring it back, so the script still fails on that half. The command says so before it does anything, and `restore` now prints the same list.
The survivor was down while the budget was made, and so cannot even tell that there was one.

`RestoredClusterTest.aTokenThatWasMadeAfterTheBackupStillWorks` shows the same loss in a restore, and is expected to fail.

**How it ended.** What is left is [a limit](../limits.md), with a test of what does hold.
