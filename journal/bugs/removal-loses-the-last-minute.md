# Removing controllers lost the history's last minute

**Found by** the `deskfix` tester, a model, as a lead that it had no time to run.

**Cause.** `cluster remove` asked only about minutes that had been written 15 s before. Three quick removals could take every copy of the minute or two after those.

**Fix.** It asks about everything up to now. That alone leaves a hole, since the drain before a removal ends the recording, and a minute of which everyone has only a part counts as nobody's. So a drain is refused too, and the command waits, while that controller alone has the present minute whole.

**An option that lost.** Always waiting for the minute's end would add up to 75 s to every removal.

**Test.** `KeptHistoryTest.aMinuteThatIsNotYetWrittenWouldBeLostWithItsLastWholeCopy`. The refusal of the drain has no test in CI, since it would have to wait for real minutes.

**Cost.** The last of several quick removals waits for up to 75 s. If the balancer itself moves all three replicas of a shard within one minute, that minute is still only partly recorded, and is listed as a gap.
