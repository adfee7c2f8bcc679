# A restore gave a moved site back to its old forwarder

**Found by** the `oncall` tester, a model.

**How it showed.** A site had moved to a new agent and forwarder, and the old pair stood by. After a restore the old agent claimed first, and opened the site from its old table. A viewer that had joined since was told that it had expired.

**Cause.** An old table is harmless while the log has the rest. A restored log has nothing, and still went to the first claimant.

**Fix.** An agent that knows of an owner which never reached its forwarder no longer offers its table as the site's. Controllers that have lost history already grant no such claim. `--role take_over` overrules that.

**Test.** `MovedSiteTest.theOldAgentNoLongerOffersItsTableForTheSites`. The tester's script passes.

**Options that lost.** The epochs alone would also refuse a standby whose owner died between its grant and its fence. The owner's epoch in the backup would shut out a site whose forwarder has lost its disk.

**Cost.** If the new pair is gone too, the site stays unreported until the operator steps in.

**What is left.** An old agent that has never heard of the move, or has restarted since the loss, knows only its own table. If it reports first it still gets the site. I expected that to lose viewers for good. But in one run on real processes, and in the simulated one, the true owner took the site back with its own table. What the old agent admits meanwhile should then be lost, and I did not try other epochs. I had no time to merge two tables.
`OldForwardersTableTest` is the expected failure.
