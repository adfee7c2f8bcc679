# A cut during a restart of the switch left the old groups on the uplink

**Found by** the `players` tester, a model (players-1).

**How it showed.** The uplink carried 3,020 kbit/s, 40 s after a budget of 1,100 was in force.

**Cause.** A whole order named nothing to leave, so the driver went by the switch's rules. A restarted switch has none, and nobody sent the IGMP leaves.

**Fix.** The forwarder remembers each group that it has ordered, or found in its saved table, until an order that leaves it has succeeded. A whole order names those in `leave`, and `ovs.py` leaves them. Remembering them in the driver would not outlast the driver.

**Test.** `DrivenPlaneTest.aWholeOrderLeavesAllThatFailedOrdersMayHaveLeftJoined`.

**Cost.** A driver may be told to leave a group that it never joined. If the forwarder too restarts between saving a cut and carrying it out, the old groups are still forgotten.
