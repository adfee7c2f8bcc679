# A standby that alone lacked the forwarder refused requests at a healthy site

**Found by** the tester `warden`, a model (warden-6). It was a regression of [the fix for slow answers](slow-answer-in-a-takeover.md), which had recorded it as a cost.

**How it showed.** The standby's link to the forwarder was down, and a viewer's path to the owner lost its datagrams for about 1.5 s. After the path was back, the Java client was refused as `FORWARDER_DOWN` six or seven times in a row. A client that was written from the protocol's page also bounced between the two agents at the speed of the round trip, 117,406 times in 90 s.

**Cause.** The standby took the viewer in as a guest for 2 s, and judged its new requests by its own view of the forwarder. It also called a guest again with each check-in, so one that the owner had just called back came at once.

**Fix.** A standby that hears the controllers has no ground to refuse: either the owner is well, or the site will soon be the standby's. It now answers a guest's request with `PENDING` and a Redirect back to the owner, and queues nothing (`StandbyAnnouncer.putOff`). It calls a viewer at most every 600 ms, and the id that asks for another check-in changes only every 50 ms.

**Not chosen.** Undoing the earlier fix would leave requests without any answer for 3 to 5 s when an owner fails with its forwarder.

**Tests.** `OwnerSuccessionTest.aStandbyThatAloneLacksTheForwarderRefusesNothing` was seen to fail without the fix. Two tests beside it changed. A newcomer now hears `PENDING` within 2 s, and `FORWARDER_DOWN` only from the new owner. The guest's test waits for the standby's answer, since the viewer no longer stays there. The limits on calls have no test of their own.

On real processes, the tester's script showed no refusal in 16 losses. Its ten other viewers made 656 moves, none was refused as `FORWARDER_DOWN`, and none was stuck.

**Cost.** When an owner fails with its forwarder, a new request's refusal comes after the takeover. Until then its viewer goes to the standby and back about once a second.
