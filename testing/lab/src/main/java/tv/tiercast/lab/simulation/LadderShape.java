package tv.tiercast.lab.simulation;

import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;

/**
 * Makes the built-in catalog harder to plan for.
 *
 * @param missingTiers bit n leaves tier n out of odd channels, and tier n + 1 out of even ones
 */
public record LadderShape(int missingTiers, int maxGroups) {
    static final LadderShape BUILT_IN = new LadderShape(0, 4);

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
        }
        return shaped.build();
    }

    @Override
    public String toString() {
        return "max_groups " + maxGroups + ", missing tiers " + Integer.toBinaryString(missingTiers);
    }
}
