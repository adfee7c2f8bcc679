# A cut that the forwarder refused is delivered after its restart

**Found by** the `sitefix` tester, a model (sitefix-1), while it tried to break the fix for unsaved cuts. **It is open, and no fix has been tried.**

**How it showed.** The forwarder's disk hung, the link dipped for 1 s, and the site was cut off. The forwarder gave its disk up and refused the cut, rightly. After its restart it parked two of three viewers on a healthy link.

**Cause,** by reading. The refusal takes the cut back only in memory. Its entry is already in the log's file, since only the sync hung, so the restart replays it. The agent takes that higher version for the newer table.

**A lead.** The agent could remember the version that was refused as unsaved, and refill over a table that ends with it.

**Test.** `tools/known-bugs/sites/refused-cut-returns-after-a-restart.py`.
