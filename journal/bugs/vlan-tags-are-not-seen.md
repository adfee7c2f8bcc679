# A tagged join was charged, and served untagged

**Found by** the `reports` tester, a model, with `tagged-join-is-served-untagged.py`.

**How it showed.** The site charged 500 kbit/s for frames that the box could not use. The uplink's other VLANs were also read as its own.

**Cause.** The kernel takes the tag off before a packet socket sees the frame.

**Fix.** The filters ask for the tag. Such a join is refused with one line in the log, and such video is not read. VLAN 0 carries only a priority, and passes. It is no alarm, since a home's other VLANs may well have IGMP.

**Test.** `BridgeLinesIT`, the story `aTaggedJoinIsRefusedAndQueriesGoToAllHosts`.
