# A refused declaration took effect after a change of leader

**Found by** the `replicas` tester, a model.

**How it showed.** A 65th source's cut was `refused`. Another source withdrew, the leader died, and the refused figure became the site's budget.

**Cause.** Only the leader judged that there was no room. The followers held the declaration for 3 s more, and the next leader planned it.

**First fix.** A follower forgot a declaration for which its own ledger had no room. I believed that what was left needed a delayed link and a change of leader together. A test showed that the leader itself took a late copy, once a withdrawal had made room.

**Fix.** The refusal is committed. The budget lists the last 256 calls that found no room, and no copy of those is taken. I had ruled this out as a new kind of record that 0.4.0 could not read, but a new field of the budget does it. It replaced both the followers' forgetting and the leader's proof before a refusal. A repeat by the caller is dated later, so it is judged afresh.

**Test.** `DeclarationTest.oneThatWasRefusedIsNotPlannedByTheNextLeader` and `aLateCopyOfOneThatWasRefusedIsRefusedThoughThereIsRoomByThen`.

**Cost.** A refusal takes a record, and a budget grows by at most 2 kB.
