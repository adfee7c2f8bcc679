# Boxes and phones go dark in a forwarder's long outage

**Found by** the fixer `wire`, a model, by reading.

**Cause.** `forwarder --rejoin` repeated the joins of the bridge's entries. A relay reads its groups from the uplink, so they have none, and the upstream switch forgot them after 260 s. `--withdraw` did not leave them, for the same reason.

**Fix.** The forwarder notes each join in a set of its nftables table, and takes it out just before the leave, so that no crash can leave a cut group to be rejoined. The rejoin adds those of the set that still arrive.

**Designs that lost.** Rejoining whatever arrives would turn a short flood upstream into joins of the whole catalog, which would then keep themselves alive. The set alone came next, and passed its test. But a saved firewall holds an old copy of it, and loading that during the outage would have drawn old groups on top of the present ones. Hence both conditions. An entry on the uplink's own port would have met the kernel's copies of any-source entries.

**Test.** `RealNetworkIT`'s story `aRelaysGroupIsRejoinedUnlessItWasLeft`, on a real kernel. Its first form repeated no join without the fix. No real relay was watched for 260 s.

**Cost.** One more netlink call for each batch of joins or leaves, and a second for a rejoin. A relayed stream that is silent at four rejoins in a row is still forgotten until the forwarder is back.
