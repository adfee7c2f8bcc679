# A moved site's old agent counted as the site's report

**Found by** the `keeper` tester, a model (keeper-2).

**How it showed.** The true owner was away at a restore. The old pair's hello ended the wait for the site, so a revoked token worked, and the network could be changed over the site's.

**Cause.** [The earlier fix](restore-gives-a-moved-site-back.md) stopped only the old agent's claim. Any hello with sealed keys still counted.

**Fix.** The same two witnesses now bar the hello: the agent says that the site has moved away, or the backup's opener is later than its table.

**A fix that failed.** At first its keys were still offered, in case they were newer, and any offer ends the wait. My test passed, since its agent keeps no keys. The tester's script showed it, and only that script covers it.

**Test.** `OldForwardersTableTest.anOldAgentThatHasRestartedLeavesTheSiteToItsOwner` has the second witness. The first has only the tester's script.

**Not tried.** The tester reads that a standby with stale keys does the same. One that reaches its forwarder has the owner's note.
