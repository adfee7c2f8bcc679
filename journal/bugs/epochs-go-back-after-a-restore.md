# After a restore, running clients never found their site again

**Found by** the tester `couch`, a model (couch-5).

**How it showed.** A site had had takeovers. Then the controllers were restored, the forwarder's disk was lost, and the agents restarted. The Java and Python clients went on believing in their old groups, and a Java `tune()` never ended. A request that had been open at the owner stayed pending for ever.

**Cause.** Only the viewers still knew the site's epoch, so it began again at 1. A client drops a Redirect below the epoch that it knows. And an owner took a request under the old, higher epoch for a sign that it had been replaced.

**Fix.** The first grant of a generation leaps to an epoch that is made from the generation's second, as versions leap (`Epochs`). Released clients need no change.

That alone would not do. A viewer's clock id holds only the epoch modulo 65,535, so no leap can keep every pair of clocks in order. The leap keeps the known count in those bits and adds under 4,096, which orders the clocks across a first restore. For the rest, nothing may now hang on that order:

- An owner answers a request under a clock that looks later with `PENDING` and `AGENT_CHANGED`, so that its viewer asks anew. It claims nothing about the old request. If it has an obstacle, it may really have been replaced, and says only `PENDING`.
- A standby names the owner to each viewer whose clock is not the owner's, and takes a check-in under the owner's clock as the newest.

The history and the lab's summary had read the epoch as a count of owners, and now ask `Epochs.count`.

**Not chosen.** A wider epoch in the clock id would spoil stored request keys, which mix the id with a time. Learning the epoch from viewers would let one of them raise it.

**Tests.** `OldForwardersTableTest.epochsGoOnRisingThoughOnlyViewersKnowTheLast` and both of `LeapingEpochsTest` were seen to fail without the fix. The rule for check-ins has no test: one was written, passed without the rule, and was dropped. The tester's script passes on real processes, also with `--open`. Its script with a relay was not run.

**Cost.** After a restore, epochs have 13 digits. A standby that is behind may name a former owner for a moment, which clients ignore. A lost clock's bits could equal the new owner's, which [was mended later](lost-clock-passes-for-the-owners.md). Like versions, the leap needs a controller whose clock is not behind the last restore.
