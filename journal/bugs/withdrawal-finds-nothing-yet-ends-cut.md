# A withdrawal said that it had found nothing, and then ended a cut

**Found by** the model tester `tester-cluster`.

**How it showed.** After a restore, `tiercast budget --withdraw` at a site that had not reported said "nothing to withdraw", and exited with 1. When the site came back, that withdrawal lifted its cut.

**Cause.** Whether a withdrawal finds anything was judged on the backup's ledger, though [an unreported site is unknown](../generations.md).

**Fix.** At such a site it is simply `pending`.

**Test.** `DeclarationTest.aWithdrawalAtASiteThatHasNotReportedIsNotSaidToFindNothing`. There is no cost.
