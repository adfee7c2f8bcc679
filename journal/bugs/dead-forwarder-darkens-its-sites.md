# A dead forwarder darkens its sites

**Found by** the project's own records (K25). It is open, and no fix was built.

**Cause.** On a bridge the entries outlive the forwarder, but only the forwarder repeats the site's joins. The upstream switch forgets them after its membership interval, which is 260 s by default. Without a bridge the forwarder is itself the delivery, so nothing is left to test once it is dead.

**Why it stays.** Joins that outlive the forwarder would need a second program, or the kernel, to hold them. Nobody could then leave a group for a cut.

**Test.** `RealNetworkIT.picturesOutlastADeadForwarder` shortens the interval to 3 s on a real kernel, and is expected to fail.
