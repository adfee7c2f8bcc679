# A restarted forwarder sent counters before its table

**Found by** the independent check, in its part `standbys`. It came with [the forwarder's wait for its owner](old-forwarder-disk-overspends.md), and was in no release.

**How it showed.** After a forwarder's restart, a watcher got counters with no groups, and the table only a tenth of a second later. The check compared them with the last table that it had seen, and reported that groups had lost their priority and that bytes were missing.

**A wrong guess.** The run was short of cores and had hundreds of late answers, so these three findings looked like more of the same. But they did not concern time.

**Cause.** The protocol promises a watcher a whole delivery first. The wait held that back, and did not hold the counters.

**Fix.** One condition now holds back both. Agents still get their counters, which carry the forwarder's vitals.

**Why it was missed.** It needs a watcher to connect, and the second's counters to fall due, within the wait. The short run in CI restarts few forwarders, and the whole check had not been run since the wait was added.

**Test.** `ForwarderTest.aWatcherGetsNoCountersBeforeTheTableThatARestartedForwarderHoldsBack`, which fails without the fix.
