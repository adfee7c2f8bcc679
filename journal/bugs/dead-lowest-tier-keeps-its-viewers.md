# Viewers stayed on a dead or disabled lowest tier, and were put on one

**Found by** a model that listed the known bugs of 0.6.0, from the manual, which stated it. A silent viewer stayed dark for good, and a shortage moved low priorities onto a stream that showed nothing, and paid for it.

**Cause.** [The first design](../dead-tiers.md) kept that tier as an option with the worst score, so that nobody would go up unmeasured or be parked.

**Fix.** An unavailable tier is no tier, unless a device has no other. That deletes the link filter's special case for paced viewers. The checker's catalog follows, so it now reports anyone who is left on such a tier.

We had feared that this breaks two promises. But a dead group is no better than the slate, from which a viewer always could resume unmeasured. And a site that cannot carry the lowest living tiers should park by priority, and say so, where it used to show black by priority.

**Removing a lowest tier with `--allow-parking`** was listed as the opposite bug, since its viewers go up without a report. The two cannot both be fixed, and that one is no bug. The viewer can be in a group that no longer exists, on the slate while its lowest tier fits, or on the new lowest tier. Promise 3 forbids the first two.
The third uses no measurement of any age, since every report would allow it. `PutOffChangeTest` shows the same move with a report of too little room, and with none. Keeping the old tier [was built, and taken back](../dead-tiers.md).

**Cost.** A weak line that carried a disabled lowest tier now gets one that it cannot carry. Disabling or losing such a tier at a full site can park other channels' lowest priorities.

**Tests.** `UnavailableTiersTest`, and `tools/rechecks/priority-on-ports-and-groups.py` for a disabled tier on real processes.
