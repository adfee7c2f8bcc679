# The monitor ignores the outgoing shaper of any router port of a bridge

**Found by** the model tester `tester-wire-fixes`. It came with the fix for a site that uploads more than it watches, and 0.4.0 does not have it.

**How it shows.** TV left by a port with `mcast_router 2`, shaped to 2 Mbit/s, on a bridge that no forwarder steered. The budget stayed at 100 Mbit/s.

**Cause.** `InterfaceGauge` takes that flag for the mark of a forwarder's uplink, and lets it overrule the counters. Operators set it too.

**Fix.** A router port counts as an uplink only if its bridge has the `mcast_hash_max` that a forwarder sets, 21,569,536. `unbridge` already knew a steered bridge by that figure, anyone may read it, and a forwarder leaves only one router port.

Three other ways lost on reading. The nftables table is a surer mark, but reading it needs a privilege that the monitor lacks. An alias on the uplink would overwrite the operator's. Refusing when the flag and the counters disagree would stop the monitor at the very site that the earlier fix was for.

**Cost.** One more netlink request for each reading of a router port. Behind a forwarder of 0.4.0, or on a bridge whose table the operator made larger still, the counters decide, as they did in 0.4.0.

**Tests.** `MonitorIT.whatLeavesByARouterPortCountsWhereNoForwarderSteersTheBridge`. `whatEntersABridgesUplinkCountsThoughMoreLeavesIt` imitated a forwarder by the flag alone, and now sets the size too. `RealNetworkIT`'s story `theSiteNeverPassesForARouter` checks that a real forwarder's uplink is recognised.

**A second reading.** The router-port case fails with `isSteered` taken out. Setting the table's size in the older case had dropped the bridge of a 0.4.0 forwarder from the tests, so that is back as `whatEntersCountsBehindAnOlderForwarderThoughMoreLeaves`, which is expected to fail. To a monitor without privileges such a bridge looks like the operator's own, so both cannot pass. `up0/in` cures it, and so does upgrading the forwarder.
