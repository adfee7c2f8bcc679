# One lost leave kept a cut group on the uplink for over 6 s

**Found by** the `tenant` tester, a model.

**How it showed.** Behind a switch without fast leave, the one packet with a cut's leave was dropped. The old group stayed for 6.3 s, and the new one came beside it at the end.

**Cause.** A leave was sent once. The audit repeated it only after 4 to 5 s, since it takes a group that arrives sooner for one that drains.

**Fix.** Every leave is sent again after 0.5 s, unless the group has been joined since. It is not tied to what arrives, since the stream may pause. More repeats could hold a group for ever at a switch that starts its timer anew at each. If both are lost, the audit is still there, with its delay.

**Test.** `DrainingGroupsTest.aLostLeaveIsRepeatedInTime`.
It failed with the fix taken out. In the tester's script the old group now ended after 2.6 s.

**Cost.** One more IGMP packet for each batch of leaves.
