# An old forwarder disk ended a stopped monitor's reading

**Found by** the model tester `tester-site-fixes`.

**How it showed.** One monitor had stopped at 9,400 kbit/s, and the other read 8,000. The forwarder returned on a disk that lacked one join. When the running monitor rose, the budget went to 50,000.

**Cause.** The forwarder took an agent's readings only if their stamp was later than its disk's. With equal stamps it ignored them, and the restored table then ended every saved reading but its own.

**Fix.** Between equal stamps, the readings that come with the later table win.

The tester also proposed to raise the stamp at every change. We did not, because agents use it to tell whether a saved lowest reading is newer than the one that they heard. Another monitor's report could then make an old disk's reading look new.

**What is left.** A disk that lacks no record, but lacks a change of a reading that is not the lowest, keeps its own figure for that monitor.

**Tests.** `LinkReadingsTest.anOldDiskTakesTheHigherReadingOfAStoppedMonitorFromAnAgent` and `aGoodDiskKeepsAHigherReadingThatAnAgentHasMissed`.
