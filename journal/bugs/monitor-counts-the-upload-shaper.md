# A site that uploaded more than it watched had the wrong shaper counted

**Found by** the project's own records, and by the model tester `network` for the unknown speed.

**Cause.** TV's direction was guessed from the byte counters alone.

**Fix.** A forwarder marks its uplink as the bridge's port towards the multicast router, which anyone may read. On such a port TV comes in, whatever the counters say. On other interfaces the counters still decide: a router that feeds a site and a site that uploads give the same counts, and refusing to guess would stop every released monitor that has a shaper.

An interface whose speed became unknown while it was up also lost its reading, which could raise the budget. Its last speed now stands, in doubt.

**Not changed.** A dead monitor's reading stands until it is withdrawn, and raises `monitor_silent`. Nothing at the site tells a link that has recovered from one that has not, so ending the reading would overfill the second. A class that is named and does not exist is read as if none were named, which is refused if the classes differ.

**Tests.** `MonitorIT.whatEntersABridgesUplinkCountsThoughMoreLeavesIt` and `InterfaceGaugeTest`.

Off a bridge the direction is still a guess, since the counters do not say which bytes are TV. `MonitorIT.whatEntersCountsAtASiteThatUploadsMoreThanItWatches` shows a shaper that is passed over, and is expected to fail.

**Why no fix is possible there.** That test's host has an ingress shaper, has sent 3 MB of multicast, and has received none. So has a router that feeds a site and limits the site's uploads, where counting that shaper would cut TV for no reason. The kernel shows the two alike, multicast counters included, so any rule is wrong for one of them. Only the operator knows, and says so with `/in` or `/out`.

The mark of a forwarder's uplink [was narrowed later](monitor-ignores-shaper-of-a-router-port.md).

**How it ended.** The guess is deleted, with the reading of the byte counters. Where nobody has said the way, TV may take either, which is the same doubt as that between two classes, and is handled by the same code: the monitor refuses to start,
or keeps its last reading and raises an alarm if the shaper comes later. Taking the lower side instead would have parked a site for its upload shaper. A forwarder's uplink still needs no word, as that is no guess.
The cost is the one that had been feared: a released set-up with a shaper must add `/in` or `/out`. `MonitorIT.aShaperOnOneSideIsRefusedUnlessTvsWayIsGiven` replaces the tests of the guess.
