# After an upgrade, an older link reading replaced a newer one

**Found by** the model tester `ops4`, in two ways. Both came with [the fix for a remade token](remade-token-inherits-sequence.md).

**How it showed.** A poller's reading number 6, of 5 Mbit/s, was in force under 0.4.0. After the upgrade, a late retry of number 5, of 50 Mbit/s, was answered `in_force`.
And a restore of the backup from the upgrade's first step put that backup's reading in the place of a newer one, or revived a withdrawn one.

**Cause.** Two tokens' readings go by time, and one token's by sequence. A reading that 0.4.0 took has no token's number. `Budgets.isNewer` took that for another token if it was the known reading, and for the same token if it was the next one.
So each of the two could be newer than the other. The asymmetry was deliberate, to free a poller that was silenced already, and nobody asked what a restore does when it compares the pair the other way round.

**Fix.** An unknown number is no evidence of another token, in either direction. The names decide then, as they did in 0.4.0.

**Cost.** A token that is granted under a revoked one's name is still bound by a sequence that the old one sent to 0.4.0. Its calls are answered `superseded`, and a token with another name is free of it.
That cannot be told from the late retry above, since the stored reading is the same in both.

**Tests.** `BudgetsTest.aReadingThatAnOlderReleaseTookIsOrderedBySequenceBothWays`, and both of the tester's scripts pass. `aRemadeTokenIsNotBoundByASequenceThatAnOlderReleaseTook` is expected to fail.

**How it ended.** From 0.6.0 on, controllers of two releases never serve together, so the special case went: a stored reading without a token's number counts as another token's, in both directions, and time decides.
The restore stays right, since the comparison is symmetric. What is given up is a retry that was first sent to 0.4.0, outlives the stop of every controller, and is the source's first call afterwards. It then stands until the next poll, where the remade token was silenced for good.
