# A port that was moved from another bridge took a group, or made the bridge flood

**Found by** the model that wrote [the guard for new ports](../new-ports.md).

**How it showed.** On a kernel without `nft_meta_bridge`, the port kept its IGMP until the next survey. Its join got it video, and its query made the bridge send every group to every line.

**Cause.** Before the bridge snoops a packet, no rule on such a kernel can tell which bridge it is in. The wrong guess was that nothing could be done later.

**Fix.** The bridge sends all IGMP on towards the uplink, and at that hook the uplink's name gives the bridge away. A rule there notes the port, which then gets no video. The survey removes what it had joined, and only then lets it have video.
A query also sets a mark for 26 s, or for the longest response time of IGMPv3 if it names more than that. Under it a group goes only to the ports that had it in the last 3 s, and each survey replaces that list by the bridge's table.

| Weighed by reading | Why not |
|---|---|
| No video for any port that is listed as another bridge's. | Stale names would [darken lines](saved-rules-darken-newer-ports.md) again. The new marks come only from packets, and lapse. |
| Rewrite such IGMP to our bridge's address at the port's ingress, so that `pkttype` names the bridge. | It needs a hook on each foreign port, and a saved ruleset that names a missing port does not load. |
| Give the bridge an address that wins the election of the querier. | A query from 0.0.0.0 wins anyway. |

**Cost.** Two more lookups for each copy of a packet. After such a query, moves take up to a second longer for 26 s. The marks lapse, so a forwarder that stays down while the port falls silent guards it for 260 s, by when the bridge has forgotten the join too.

**Tests.** `RealNetworkIT.aPortFromAnotherBridgeIsGuardedAtOnce` was an expected failure, and `aMovedPortsQueryFloodsNoLine` is new.
