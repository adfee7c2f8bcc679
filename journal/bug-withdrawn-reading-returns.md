# A withdrawn reading came back after a forwarder's restart

**Found by** the `site` tester, a model.

**How it showed.** `monitor --withdraw` exited with 0 while the site was cut off. After a restart of the forwarder the reading stood again, with no monitor left to end it.

**Cause.** The forwarder kept a reading only in memory, and the command took three heartbeats for a confirmation. The restarted forwarder assumed its table's reading, and the agents let that replace what they had heard from the monitor.

**Fix.** The forwarder saves a withdrawal and then answers it, and the command waits for that answer. It fails if the disk has failed, and names any running monitor whose reading stands. [The design](one-home-for-a-reading.md) has the alternatives and the cost.

**Test.** `LinkReadingsTest.aConfirmedWithdrawalOutlastsARestartThoughNoRecordHasIt` and `aRunningMonitorsReadingIsNotCalledWithdrawn`.
