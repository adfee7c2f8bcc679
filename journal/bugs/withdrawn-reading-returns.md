# A withdrawn reading came back after a forwarder's restart

**Found by** the `site` tester, a model.

**How it showed.** `monitor --withdraw` exited with 0 while the site was cut off. After a restart of the forwarder the reading stood again, with no monitor left to end it.

**Cause.** The forwarder kept a reading only in memory, and the command took three heartbeats for a confirmation. The restarted forwarder assumed its table's reading, and the agents let that replace what they had heard from the monitor.

**Fix.** The forwarder saves a withdrawal and then answers it, and the command waits for that answer. It fails if the disk has failed, and names any running monitor whose reading stands. [The design](../one-home-for-a-reading.md) has the alternatives and the cost.

**Test.** `LinkReadingsTest.aConfirmedWithdrawalOutlastsARestartThoughNoRecordHasIt` and `aRunningMonitorsReadingIsNotCalledWithdrawn`.

## It still came back after three faults

**How it showed.** The controllers committed a reading whose record never reached the site, which was cut off. The reading was withdrawn, and the forwarder and every agent restarted. When the record arrived, the reading stood again for good. We found this by reading the design.

**Cause.** The forwarder took any new reading in its table for a sign that its own disk was old.

**Fix.** It saves the lowest readings that it has told agents since its table's reading last changed, up to 64. A record with one of those is its own past, and changes no monitor's reading. The controllers' compare-and-set then takes the saved one.

**Cost.** The ended reading binds from that record until the next, a moment later. An old disk can pass for a good one if it was copied while a figure was uncommitted, and the ledger later holds that very figure with no monitor running.

**Test.** `LinkReadingsTest.aWithdrawalOutlastsTheLateRecordOfAReadingThatItEnded`.
