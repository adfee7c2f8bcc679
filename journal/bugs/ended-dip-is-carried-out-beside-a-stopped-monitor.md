# A dip that had ended in a cut-off was carried out beside a stopped monitor

**Found by** the `ledger` tester, a model, with `ended-dip-is-carried-out.py`.

**How it showed.** One of two monitors had stopped, and the forwarder had restarted since. A dip then began and ended during a cut-off. On the site's return, everyone was parked for it.

**Cause.** After a restart a stopped monitor's reading is assumed for ever. Such a reading replaces only the one that the table has, and the dip was in the owner's tail alone, so nothing ended it.

**Fix.** An assumed reading is doubted because an old disk's could force a cut. One that follows a measured reading and is no lower forces none that the measured one had not. So the agent now counts it as measured, which also damps its flaps like any other.

**Test.** `StoppedMonitorTest.aDipThatBeganAndEndedInACutOffMovesNobody`.
