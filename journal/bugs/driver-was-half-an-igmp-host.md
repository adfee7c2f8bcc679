# With Open vSwitch, one lost leave overfilled a cut uplink, and VLANs went dark

**Found by** a tester of 0.7.0, a model, who read the driver against RFC 3376 and Open vSwitch's manuals.

**How it shows.** IGMP is lost for a moment during a cut from 1,800 to 1,000 kbit/s. 70 s later the uplink carries 2,284, while the site says 500 and no alarm names it. Behind a switch without fast leave, every cut carries both tiers for 2 s. With television on a VLAN, viewers are admitted and get nothing.

**Cause.** The driver sent each leave once and joined at once, untagged, and heard nothing. Its `output` actions took no notice of a port's VLAN, and its guards dropped every VLAN's multicast.

**Fix.** [The forwarder is the IGMP host](../one-igmp-host.md), and the driver reads the ports' settings.

**Tests.** `DrivenUplinkTest`, and `OtherSwitchesIT.openVswitchKeepsItsVlansAndACutWaitsForTheUpstreamSwitch` on real packets.
