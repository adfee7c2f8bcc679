# A restless reading held up the requests of a large site

**Found by** the `owner` tester, a model, with `restless-reading-chokes-a-large-site.py`.

**How it showed.** A site of 80,000 had twenty readings a second, all far above its load. Channel changes waited 3 s, with the cores idle.

**Cause.** Each reading is a record with a budget. The leader charged each such record for a copy of the whole ledger, against the site's allowance, and dropped the appends beyond twelve a second. The usual record with a budget made no such copy.

**Fix.** A chain now copies the ledger only for a void, a cut or an opening. It judges any other record against the declarations by a preview. A budget is charged for the groups that it prices again.
The tester proposed writing fewer readings. But a request must be planned under the newest reading, so at twenty requests a second each would have carried a budget all the same.

**Test.** `BadSiteTest.aLargeSitesTwentyReadingsASecondAreNoFlood`. A site of any size is still held to about 120 budgets a second, since each gets a log entry of its own. A monitor sends at most 20.
