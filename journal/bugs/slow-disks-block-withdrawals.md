# With slow disks, cuts worked but no withdrawal did

**Found by** the `replicas` tester, a model.

**How it showed.** With syncs of 0.7 s, every withdrawal without a sequence was `unknown`.

**Cause.** It first read its turn with a query, which takes a commit, and a query settles for a stale answer after 0.6 s. A declaration waits 4 s.

**Fix.** A withdrawal through the API [reads nothing first](wrong-clock-blocks-cuts.md). A dry run, from which the command and the console get their turns, now waits for a leader as long as a declaration does, while the shard is served.
`status` keeps its short wait, so it can still raise `no_quorum` for a shard that is only this slow.

**Test.** `DeclarationTest.aPatientQueryWaitsForALeaderWithSlowDisks`.

**Cost.** A dry run can take 4 s.
