# A refill can bring back a join that was refused

**Found by** the chain's model, after [the fix for openings](opening-carries-out-what-nobody-was-told.md). **It is open,** and is a cost of that fix. The old bug took one fault, and this one takes three.

**How it showed.** A disk loses a delivered join whose confirmation was lost too, and the owner then refuses it. After a second restart, a standby's outdated copy refills the table with that join, until an owner installs anything.

**Our mistake.** We first narrowed the model's assertion, for any lost disk. The `sitefix` tester, a model, read that as a silenced failure, and was right. Every search with one restart is strict again.

**Test.** The search `BUG_THAT_IS_OPEN` in `tools/model/chain.searches` expects the violation.

**Left from the same reading.** The fuzzer's `ChainJudge` takes any opening that lowers the load for a cut, even one that brings joins, and lets a cut raise some viewers. It should demand nobody new, nobody on another channel and nobody higher.
`OpeningTest.anOwnerWithAnUnconfirmedInstall…` also lost its case with `refusesEarlierRequests`.
