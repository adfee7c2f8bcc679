# A restore brought back a cut that had been withdrawn

**Found by** the `operator` tester, a model.

**How it showed.** A cut stood at the backup and was withdrawn. After 64 other sources had come and gone, a restore put it in force again, and parked two of three viewers.

**Cause.** The backup's declarations were added to the site's ledger, and only a remembered withdrawal stopped one. The site had forgotten it.

**Fix.** A source that the site lacks is not added if the site's quota is full and it holds a later declaration: it has had that source, and forgotten it.

**Test.** `AdoptedBudgetTest.aSourceThatTheSiteHasForgottenStaysEndedButOneThatItNeverHeardOfIsAdded`.

The tester proposed to keep each ledger's version in the backup. That helps neither older backups nor two old disks.
