# A restored log that had counted past the table emptied its site

**Found by** the `upkeep` tester, a model, with `upgrade-before-report-drops-viewers.py`.

**How it showed.** The controllers were restored, took 20 readings for a site that had not reported, and were upgraded. When the site came back, its viewers were told that they had left.

**Cause.** The old controllers wrote a record for each reading on the empty ledger. `Opening` compared that log's version with the table's, though the two counted different histories, and took its members from the log.

**Fix.** Ledgers are compared by their owner's epoch, and then by version. A claim names the table's epoch, so a log can have a later owner only if that owner came after the table.

**Test.** `UpgradedChainTest.aRestoredLogThatHasCountedPastTheTableWithoutAnOwnerDropsNobody` fails without the fix. It costs nothing.
