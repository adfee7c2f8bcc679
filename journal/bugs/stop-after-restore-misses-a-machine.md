# `enrolment stop` after a restore misses a machine

**Found by** the `orders` tester, a model.

**How it showed.** The stop succeeded. A standby that had enrolled after the backup then handed its record back, and renewed.

**Cause.** A stop was only a flag on the records that the cluster had.

**Fix.** A cluster that has lost history also keeps the stops and resumptions themselves, and a record that is handed back follows the last one since it enrolled. Such a cluster cannot refuse a stop for an unknown machine, so a mistyped name there gives an empty list and no error.

**Test.** `EnrolmentTest.aStopAfterARestoreReachesTheMachinesThatAreHandedBackLater`.
