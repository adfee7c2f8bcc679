# Older IGMP hosts lost their streams

**Found by** the `boxes` tester, a model, with a Linux host in IGMPv1 and a strict mock of IGMPv2. The `reports` tester, a model, added `older-linux-box-misses-group-queries.py`.

**How it showed.** Another box's leave cost an IGMPv1 box 6 s, and a box with an older Linux 16 s. A box that reads only queries of 8 bytes went dark after 65 s.

**Cause.** The relay knew one kind of host. It waited 0.9 s for answers, always asked in version 3, and sent a group's query from 0.0.0.0 to the group, which older kernels drop.

**Fix.** A membership knows the oldest version in which it was reported, also across a takeover. With version 1 it waits 10 s longer. A line with an older host is asked in version 2, unless that host's address has a source. Every query goes to 224.0.0.1.

**Cost.** An IGMPv1 box sends no leave, so on a line with no free row its channel change now takes 11 s. Queries still come from 0.0.0.0, by which a switch that follows RFC 4541 learns no router's port. No such switch was at hand.

**Test.** `UnusualBoxesTest.anOlderBoxKeepsItsStreamThroughAnothersLeaveAndATakeover`, and `BridgeLinesIT`.
