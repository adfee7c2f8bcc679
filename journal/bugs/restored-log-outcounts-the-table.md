# A restored log that had counted past the table emptied its site

**Found by** the `upkeep` tester, a model, with `upgrade-before-report-drops-viewers.py`.

**How it showed.** The controllers were restored, took 20 readings for a site that had not reported, and were upgraded. When the site came back, its viewers were told that they had left.

**Cause.** The old controllers wrote a record for each reading on the empty ledger. `Opening` compared that log's version with the table's, though the two counted different histories, and took its members from the log.

**Fix.** Ledgers are compared by their owner's epoch, and then by version. A claim names the table's epoch, so a log can have a later owner only if that owner came after the table.

**Test.** `UpgradedChainTest.aRestoredLogThatHasCountedPastTheTableWithoutAnOwnerDropsNobody` fails without the fix. It costs nothing.

## The same mistake, a second time

**Found by** the lead, a model, by running the same script again after other fixes. It ended as a failed set-up, which is easy to pass over: the site never reported.

**Cause.** The [guard against a moved site's old table](restore-gives-a-moved-site-back.md) compared the table's version with the log's as well, also where nobody had opened that log. The controllers then awaited "the one at" an empty address for good. Pictures stayed on, but nobody could join or move until an agent was started with `--role take_over`. The unit test above passed throughout, since it starts after the grant.

**Wrong guess.** That the script failed because it leaves the forwarder on 0.5.0. It failed alike with a new one.

**Fix.** Only a log that has an opener can outdate a table. `OutdatedTablesTest.aLogThatNobodyHasOpenedOutdatesNoTable` fails without that. It costs nothing.
