# An offloaded bridge is not detected

**Found by** the project's own records (K57). It is open, and no fix was built.

**Cause.** A switch chip that offloads a bridge bypasses the forwarder's filter and counters. The forwarder does not look for one, and only [the manual](../docs/multicast.md) warns of it.

**Test.** None, since it needs such a chip. The fault has never been seen, and is known only from how the kernel works.
