# The link monitor

A shaper's 5 ms queue overflows about 9 ms after a cut to 30%, so polling a local link would use up the whole time.

**Events only wake it.** It subscribes to the kernel's link and traffic-control events, does not parse them, and reads the interface anew. A lost or
merged event then costs nothing, and one code path serves events and the 50 ms poll. The poll is there because a change of speed alone raises no event.
Speed comes from the ethtool ioctl, as `/sys/class/net` shows the namespace that mounted it.

From writing a line to `tc -batch` until the monitor had logged the reading, which it does after queueing it for the forwarder, took a median of
1.6 ms and at most 8.8 ms over 100 changes of a `tbf`. The first took 6.7 ms. The machine's load was 75 on 32 cores, so the tail says little. The process held 108 MB.

**A bond is read by its own speed**, which the kernel sums over the members that can send. Adding up members ourselves would see a failure sooner, but
in an active-backup bond it would read 0 until the failover, and park the whole site. This is by reading only: the test kernel has no bonds.

**Doubt never lowers a reading.** A silent device, an unknown state, and a speed of 0 on a link that is up all leave the last reading standing. Interfaces are
named by `ifName`, and each poll checks the name, since a device may number them anew when it restarts. The price is that a dead monitor raises no alarm.

SNMP4J's fluent builder tries to discover a v3 engine before its session listens, and throws. The session is therefore built first, and the engine discovered by hand.
