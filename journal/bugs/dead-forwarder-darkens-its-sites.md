# A dead forwarder darkens its sites

**Found by** the project's own records.

**Cause.** On a bridge the entries outlive the forwarder, but only the forwarder repeats the site's joins. The upstream switch forgets them after its membership interval, which is 260 s by default. Without a bridge the forwarder is itself the delivery, so nothing is left to test once it is dead.

**Why it stays.** Joins that outlive the forwarder would need a second program, or the kernel, to hold them. Nobody could then leave a group for a cut.

**Test.** `RealNetworkIT.picturesOutlastADeadForwarder` shortens the interval to 3 s on a real kernel, and is expected to fail.

**How it ended.** The second program need not keep running. A switch takes a report that it did not ask for, so `forwarder --rejoin` reads the bridge's entries, sends one for each and exits, and a timer runs that every minute while the forwarder's unit is down. A cut still waits for the forwarder, as it did in the first 250 s.
A resident helper lost on reading: it costs a JVM at every site, and could rejoin a group that a live forwarder has just left ahead of a swap. The test now passes. The units were not tried under systemd.
