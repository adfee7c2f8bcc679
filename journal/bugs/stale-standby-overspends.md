# A standby put a table from before a cut on an empty forwarder

**Found by** the model tester `record`.

**How it showed.** A standby could not reach the forwarder while a cut to 2,000 kbit/s came into force. The forwarder returned with an empty disk, and the standby reached it first. The site sent 20,000 kbit/s until the owner connected.

**Cause.** With no owner on the roster, any agent restores the table that it has. A standby cannot tell a forwarder that is down from one that it cannot reach, so it took its table for the last.

**Fix.** A standby asks the controllers for its site every 2 s. Their refusal now names the newest budget, once the owner has installed it. A standby whose table is older and above that budget does not restore it. If it gains the site, that table reaches the forwarder only together with its mend.

The tester also proposed a wait of 2.5 s before any standby restores. That only delays the overspending if the owner is dead, and a restarted owner would meanwhile mend without a fallback that only the standby has.

**Cost.** Such a site is dark until an agent with a better table reaches it, or the controllers answer.

**What is left.** A standby that has not heard the controllers since the cut, or whose controllers are of 0.4.0, restores as before. The forwarder now [waits for the owner](old-forwarder-disk-overspends.md) before it delivers such a table, so this needs the owner to be out of its reach too.

That rest has no fix. Take the test's history, and one in which the owner and the forwarder died when the standby lost touch, and there was no cut. The standby and the empty forwarder hold and hear the same in both. In the first `budget` forbids the table, and in the second `cut_off` demands it.

**Tests.** `StaleStandbyTest`, and `SiteProtocolTest.aStandbyHearsOfABudgetOnceTheOwnerHasInstalledIt`.

`StaleStandbyTest.itPutsBackNoTableFromBeforeACutThatItNeverHeardOf` shows what is left, and is expected to fail.

**How it ended.** What is left is [a limit](../limits.md), with a test of what does hold.
