# Removing controllers lost the history's last minute

**Found by** the `deskfix` tester, a model, as a lead that it had no time to run.

**Cause.** `cluster remove` asked only about minutes that had been written 15 s before. Three quick removals could take every copy of the minute or two after those.

**A fix that was undone** (`7ec049bd`). It asks about everything up to now. That alone leaves a hole, since the drain before a removal ends the recording, and a minute of which everyone has only a part counts as nobody's. So a drain is refused too, and the command waits, while that controller alone has the present minute whole.

**An option that lost.** Always waiting for the minute's end would add up to 75 s to every removal.

**Why it went.** It [made a plain removal hang](removal-waits-for-an-unwritten-minute.md), and lost the minute all the same. **So this bug is open.**

**Test.** `KeptHistoryTest.aMinuteThatIsNotYetWrittenWouldBeLostWithItsLastWholeCopy` is expected to fail.
