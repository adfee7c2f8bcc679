# An offloaded bridge was not detected

**Found by** the project's own records. The fault has never been seen, and is known only from how the kernel works.

**Cause.** A switch chip that offloads a bridge bypasses the forwarder's filter and counters, and the forwarder did not look for one.

**Fix.** The kernel sets `MDB_FLAGS_OFFLOAD` on an entry that a chip has taken. The forwarder reads its entries every second anyway, and now names such ports under the alarm `multicast`.

Refusing to start on ports that share an `IFLA_PHYS_SWITCH_ID` lost on reading. As far as I know, some network cards give that id while they bridge in software, and a refusal that cannot be tried here might darken a sound site.

**What is left.** The alarm comes only with the first viewer, and not at all from a driver that forwards in hardware without taking entries. The forwarder still cannot steer such a bridge.

**Test.** `MdbTableTest`, with an answer written after the kernel's header. It has not met a real chip.

**Seen failing.** It fails if the port is not noted, and if the flag for fast leave is taken for the offload's too.
