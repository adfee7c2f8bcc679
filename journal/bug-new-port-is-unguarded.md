# A new port was unguarded until the next survey

**Found by** the project's own records (K57). Joins and video are mended, and a query is not.

**How it showed.** For up to a second, or for as long as the forwarder was stopped, a port with a new name could join any group, draw it over the uplink, and send into its neighbours' groups.

**Cause.** The rules knew a line only by its name. `meta ibrname` would tie an unknown port to its bridge, but the tests' kernel refuses it. Guarding every unknown port would take IGMP from new ports of the host's other bridges. The first attempt stopped there.

**Fix.** At the forward hook a packet has two ends, and a known one gives the bridge away. The chain `crossing` lets no IGMP through to the uplink, no video from the uplink to a port that is not listed, and no video from any other port to a line or the uplink. The bridge has still heard the new port's join, so the survey that lists the port also removes the entries that it made.

**Cost.** One more chain for each forwarded packet. A port whose name no rule can hold, which already raises an alarm, now gets no video. A self-made entry can bring a group that the site already carries for the few milliseconds between the listing and its removal.

**What is left.** The bridge acts on a query before the forward hook, where only one end is known. A query in a new port's first second therefore still makes it ignore its table, which raises an alarm. Listening for the kernel's link events would shorten that second but not close it. It takes `meta ibrname`, on a kernel that has it.

**Tests.** `RealNetworkIT`'s story `aNewPortIsGuardedAtOnce` was an expected failure, and now asks for more. `aNewPortsQueryFloodsNoLine` is expected to fail.
