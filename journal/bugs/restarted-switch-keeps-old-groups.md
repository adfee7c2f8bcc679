# A cut during a restart of the switch left the old groups on the uplink

**Found by** the `players` tester, a model (players-1).

**How it showed.** The uplink carried 3,020 kbit/s, 40 s after a budget of 1,100 was in force.

**Cause.** A whole order named nothing to leave, so the driver went by the switch's rules. A restarted switch has none, and nobody sent the IGMP leaves.

**Fix.** The forwarder remembers each group that it has ordered, or found in its saved table, until an order that leaves it has succeeded. A whole order names those in `leave`, and `ovs.py` leaves them. Remembering them in the driver would not outlast the driver.

**Test.** `DrivenPlaneTest.aWholeOrderLeavesAllThatFailedOrdersMayHaveLeftJoined`.

**Cost.** A driver may be told to leave a group that it never joined.

**If the forwarder restarted too,** between saving a cut and carrying it out, the old groups were still forgotten, since its table no longer had them. Saving the joined groups would have cost a write before each order, and would fail with an empty disk.
So a new forwarder suspects every group of the catalog, and leaves those that are not wanted. It misses only a group that left the catalog in the same moment.
`DrivenPlaneTest.aNewForwarderLeavesTheGroupsThatTheLastHadYetToLeave` fails without it. A script with the tester's mock driver showed the bug and the fix on real processes.

**That fix at first hung sites.** It put all the suspects into the first whole order. The `edge` tester, a model (edge-1), gave a driver 10 ms for each leave, so that order outlasted its 10 s and was repeated for ever.
They now go 16 at a time in the idle orders, the watched channels' first, and half as many after each failure. A catalog of 2,000 groups so takes two minutes, or longer if the driver is seldom idle. The test is `itLeavesALargeCatalogsGroupsAFewAtATime`.
