# While the forwarder was down, `why` showed moves that were never made

**Found by** the model tester `record4` (`why-shows-a-move-that-was-never-made.py`). Release 0.4.0 has it too.

**How it showed.** The forwarder died, and a raise was then committed. Twenty seconds later the viewer still held 800 kbit/s, and `why` said 6,000 and "It is at its goal".

**Cause.** To show what a site really holds, a controller keeps the ledger as it was before a record that may wait. That copy is too dear for every record, so it was made only for a budget or a site that is cut off. A site whose agent is heard and whose forwarder is down was neither.

**Fix.** A dead forwarder is a third reason to keep the copy. A move that was committed just before the agent said so has no copy, and for that `why` now adds that the site is not known to have applied it, as it does for a site that is cut off.

**Limit.** The counts can still include a move that was committed in the moment between the forwarder's death and the agent's report of it. The site is shown as `forwarder_down` meanwhile.

**Test.** `StatusDataTest.aRaiseThatADeadForwarderCannotMakeIsNotShownAsMade`. **Cost.** Up to four copies of such a site's ledger at each replica.

**Open in 0.5.0.** The copies are only in memory. The model tester `agent-fixes4` restarted the only controller while the forwarder was down, and the counts then included the pending raise. `why` did add its caveat. `DeadForwarderCountsTest` showed it as an expected failure.

**How it ended.** The log now says what was delivered, and [queries count only that](../controllers-keep-the-log.md). The test passes.
