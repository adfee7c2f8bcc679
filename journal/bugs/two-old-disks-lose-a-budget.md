# Two old disks lost decisions silently

**Found by** the project's own records, and shown on real processes by the `upkeep` tester, a model.

**How it showed.** Two controllers came back with old disks while the third had been down. The cluster served without a committed budget, and took a revoked token.

**Cause.** The start-up rule asks every replica, and none of the three had the entries. The cluster then gave a site's versions to other records, and never noticed.

**Fix.** Whatever a site knows is now noticed and taken back. A ledger on another history is adopted, with a warning. Settings that are newer than the controllers' begin a generation, with an `incomplete` entry in the audit trail. See [the design](../generations.md).

**Test.** `LostHistoryTest.aSiteKeepsItsLedgerThoughTheControllersHaveGivenItsVersionsToOtherRecords` without a recovery, and `OffersTest.aLossThatNobodyDeclaredIsNoticed`.

**What stays.** The script runs no site. After its two disks are replaced, every byte that any node holds is what it would hold had the budget and the revocation never been made. No node could know of the loss, so the script still fails.
The third controller was down throughout, the site has no agent, and no client keeps anything. Waiting for all three disks at every commit would prevent it, and would stop the cluster whenever one controller is down.
The other half, [a bad byte in the last batch](bad-last-batch-passes-for-torn.md), is fixed.

**How it ended.** What is left is [a limit](../limits.md), with a test of what does hold.
