# A stopped forwarder's rules darkened a line that had moved to another bridge

**Found by** the model tester `wire-fixes3`. It came with [the guard for new ports](new-port-is-unguarded.md), and was in no release.

**How it showed.** A forwarder was stopped, and its line was moved to another steered bridge with another uplink. The line got no video until `unbridge` was run for the old bridge, and the alarm blamed a firewall. If the bridge was only made anew under another name, lines that were added later stayed dark.

**Cause.** Every table of the bridge family sees the packets of every bridge. The old table dropped video that came to one of its lines from anything but its uplink, and video that went from its uplink to anything but its lines. Nobody kept those names up to date.

**Fix.** The guard is undone. Having a forwarder prune other bridges' tables would give each table a second author, and would not help a line that moves to a bridge without a forwarder. The rule that kept IGMP from the uplink went too, since it would stop the joins of a plain bridge that takes over that port.

**Cost.** A new port is again unguarded for up to a second.

**Tests.** `RealNetworkIT`'s stories `aLineThatMovesToAnotherBridgeIsServed` and `aBridgeWithANewNameServesNewLines`.
