# A new port is unguarded until the next survey

**Found by** the project's own records. It is open: a fix was landed, and undone within the hour.

**How it shows.** For up to a second, or for as long as the forwarder is stopped, a port with a new name can join any group, draw it over the uplink, and send into its neighbours' groups. A query from it makes the bridge ignore its table, which raises an alarm.

**Cause.** The rules know a line only by its name. `meta ibrname` would tie an unknown port to its bridge, but the tests' kernel refuses it. Guarding every unknown port would take IGMP from new ports of the host's other bridges.

**The fix that failed** (78136e16). At the forward hook a packet has two ends, and we took a known one to give the bridge away. A chain let no IGMP through to the uplink, no video from the uplink to a port that was not listed, and no video from any other port to a line or the uplink. The survey that listed a port also removed the entries that it had made. That stopped joins and video, though not a query, on which the bridge acts before that hook.

The wrong guess was that the names in the table are true. Only a running forwarder keeps them so, and the table outlives it, in the kernel and in saved rulesets. With stale names the chain [darkened a line that had moved to another bridge](old-rules-darken-a-moved-line.md) for good, and [every newer line at a reload of the firewall](saved-rules-darken-newer-ports.md). A dark line is worse than an unguarded second, so the chain and the removal of entries are gone.

**What to try.** Let the guard lapse unless the forwarder renews it, by an element with a timeout; a saved copy must not bring that element back. It would not guard while the forwarder is stopped. Listening for the kernel's link events would shorten the second but not close it. On a kernel that has `meta ibrname`, drop only an unknown port's IGMP and what it sends, and never what it is sent.

**Tests.** `RealNetworkIT.aNewPortIsGuardedAtOnce` and `aNewPortsQueryFloodsNoLine` are expected to fail.

**How it ended.** The rules now [guard what an unknown port sends](../new-ports.md).
