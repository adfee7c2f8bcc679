# One site's bad state stopped both agents

**Found by** the `stalls` tester (`reused-config-version-kills-both-agents.py`) and the `operator` tester (`recover-forks-ledger.py`), both models. This entry is about the crashes. Why a catalog's number was used twice, and why a ledger forked, are other bugs.

**How it showed.** After `cluster recover`, two catalogs had one number. At the next link cut the owner and the standby stopped within 50 ms of each other with `RejectedRecordException`, and again at every restart. The site stayed at twice its link,
and all other sites of those agents had no agent either. A record of a forked ledger did the same.

**Cause.** The agent compared only the catalogs' numbers, so it planned a fallback that skipped the groups which its ladder lacked, and the plan did not fit. More widely, any exception in a site's code stopped the process.
That suits a fault of the process. A fault of one site's state is shared by the standby and survives a restart, so stopping only spreads it.

**Fix.**

- `FallbackPlanner.knows` checks that the lineup has every group of the table. If not, or if planning throws, the agent counts `other_catalog` and leaves the cut to the controllers.
- `GuardedSite` catches a site's exception from a controller's message, a forwarder's event or its chores. It drops the whole `AgentSite`, since a half-made change cannot be trusted, and steps back on the roster so that the standby takes over at once.
  After 1 s, doubling to 8 s, a new one reads the table as after a restart. Its attendance has the cause, from which whoever owns the site raises `site_failed`, and a count that makes the owner brief it again.
- In a simulation such an exception still fails the run (`Platform.survive`), or containing bugs would have hidden them from our own tests.

Starting afresh alone would not have mended the catalog's case: the new site meets the same table, and throws before it has told the controllers of the cut.
Nor can it mend a ledger that has really forked. The site then keeps its table, and fails again every few seconds under the alarm.

**What went wrong on the way.** "As after a restart" was false in three places, because the lane and its links live on.

- The forwarder sends the roster only when it changes, so a lone agent's new site never had one. The guard keeps the last.
- `ShortWay` kept each site's handler for good. Reports went to the dropped site, which answered `WRONG_CLOCK` to every Confirm, ten times a second for ever. The cache was only a second map in front of the first, and is gone.
- By reading, the answer to the old site's `Open` may leave out the contents, which that site had. The new one would have taken it for an empty table, so it ignores such an answer.

**Tests.** `FailedSiteTest`, all three.

**Cost.** A look at each group before a fallback. An exception while a viewer's message is handled still stops the agent, as does any `Error`.
