package tv.tiercast.lab.simulation;

import tv.tiercast.core.quality.Codec;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.NetworkConfig;

/**
 * Makes the built-in catalog harder to plan for.
 *
 * @param missingTiers bit n leaves tier n out of odd channels, and tier n + 1 out of even ones
 * @param h264Tiers bit n puts the nth tier that is left in H.264. Tablets then play nothing else, and TVs do not switch.
 */
public record LadderShape(int missingTiers, int maxGroups, int h264Tiers) {
    static final LadderShape BUILT_IN = new LadderShape(0, 4, 0);

    NetworkConfig applyTo(NetworkConfig network) {
        if (equals(BUILT_IN)) {
            return network;
        }
        NetworkConfig.Builder shaped = network.toBuilder();
        shaped.getPolicyBuilder().setMaxGroups(maxGroups);
        for (ChannelConfig.Builder channel : shaped.getChannelsBuilderList()) {
            int missing = missingTiers << (1 - channel.getNumber() % 2);
            for (int tier = channel.getTiersCount() - 1; tier >= 0; tier--) {
                if (((missing >> tier) & 1) != 0 && channel.getTiersCount() > 2) {
                    channel.removeTiers(tier);
                }
            }
            for (int tier = 0; tier < channel.getTiersCount(); tier++) {
                if (((h264Tiers >> tier) & 1) != 0) {
                    channel.getTiersBuilder(tier).setCodec(Codec.H264.label());
                }
            }
        }
        if (h264Tiers != 0) {
            for (DeviceConfig.Builder device : shaped.getDevicesBuilderList()) {
                switch (device.getName()) {
                    case "tablet" -> device.addCodecs(Codec.H264.label());
                    case "tv" -> device.setSwitchesCodec(false);
                    default -> {}
                }
            }
        }
        return shaped.build();
    }

    @Override
    public String toString() {
        return "max_groups " + maxGroups + ", missing tiers " + Integer.toBinaryString(missingTiers) + ", H.264 tiers "
                + Integer.toBinaryString(h264Tiers);
    }
}
