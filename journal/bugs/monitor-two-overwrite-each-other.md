# With two monitors at a site, the last to speak counted

**Found by** the `network` tester, a model.

**How it showed.** On a steady link of 2,000 kbit/s the budget changed between 1,880 and 100,000 five times a second. Up to six viewers were admitted where three fit, and the surplus was parked.

**Cause.** The forwarder kept one capacity for a site, and each monitor's beat overwrote it.

**Fix.** It keeps a reading for each monitor, and the lowest counts. The tester proposed one for each certificate. Two monitors may share a copied key folder, so each process names its run too. A stopped monitor's reading stands beside the others, with the alarm `monitor_silent`, and across a restart of the forwarder. [The design](../one-home-for-a-reading.md) has the alternatives and the cost.

**Test.** `LinkReadingsTest.theLowestOfTwoMonitorsCountsEvenAfterItsMonitorHasStopped` and `twoMonitorsThatShareACertificateBothCount`.
