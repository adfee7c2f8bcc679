# A refill can bring back a join that was refused

**Found by** the chain's model, after [the fix for openings](opening-carries-out-what-nobody-was-told.md). **It is open,** and is a cost of that fix. The old bug took one fault, and this one takes three.

**How it showed.** A disk loses a delivered join whose confirmation was lost too, and the owner then refuses it. After a second restart, a standby's outdated copy refills the table with that join, until an owner installs anything.

**Our mistake.** We first narrowed the model's assertion, for any lost disk. The `sitefix` tester, a model, read that as a silenced failure, and was right. Every search with one restart is strict again.

**Why no rule closes it.** The refusal is known only to the owner, the controllers and the disk that is then lost. So a fix must act before it, or without knowing of it.

| Who would act | What it cannot tell apart | What acting would break |
|---|---|---|
| The owner admits an unconfirmed join, and never refuses it. | A disk that has lost the install, and one that it never reached | That is the old rule, which parked a viewer for a join after one fault. |
| The owner keeps the request pending until every standby has seen its opening. | A standby that is cut off, and one that is gone | The request would never be settled. |
| The standby leaves its last joins out of a refill. | This join, and one that was admitted just before the owner died | An admitted viewer would be in no group for as long as the site is cut off. |

None of them would help if the second restart is on a copy of the disk that had the join, which is [an old disk](old-forwarder-disk-overspends.md) like any other. We keep the case that takes the most faults and does the least harm: one more stream, until an owner comes.

**Test.** The search `BUG_THAT_IS_OPEN` in `tools/model/chain.searches` expects the violation.

**From the same reading.** The fuzzer's `ChainJudge` took any opening that lowered the load for a cut, even one that brought joins, and let a cut raise some viewers. It now demands nobody new, nobody on another channel and nobody higher, at the controllers and at the forwarder. 9,000 seeds pass that.
A scripted history does not: an opening that [carries out a stored join](mend-guesses-after-a-lost-table.md) is installed above a link that has shrunk again, since it still lowers the load. Holding it back would leave the site further above its link, so that is an expected failure of that bug.
`OpeningTest` has its case with `refusesEarlierRequests` back, and demands that the answer, the table and the log agree.

**The table above is no proof.** The `chain` fixer, a model, found a fourth way. The owner could tell the forwarder that it has the confirmation before it answers, and a standby could refill only what bears that word. It costs every answer a round trip inside the site, and every standby a second ledger.
It was not built, since a copy of the disk brings the same join back with fewer faults. So the bug stays open. The opening that was installed above the link [is fixed](mend-guesses-after-a-lost-table.md).
