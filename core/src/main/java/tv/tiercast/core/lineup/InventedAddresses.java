package tv.tiercast.core.lineup;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;

/** The channels with a tier that no encoder sends, which a site that steers real video must do without. */
public record InventedAddresses(SortedMap<Integer, String> namesByChannel) {
    public static InventedAddresses of(NetworkConfig network) {
        SortedMap<Integer, String> names = new TreeMap<>();
        for (ChannelConfig channel : network.getChannelsList()) {
            channel.getTiersList().stream()
                    .filter(TierConfig::getInvented)
                    .findFirst()
                    .ifPresent(tier ->
                            names.put(channel.getNumber(), channel.getName() + " at " + tier.getKbps() + " kbit/s"));
        }
        return new InventedAddresses(names);
    }

    /** The network without those tiers, and without the channels that have no others. */
    static NetworkConfig leftOutOf(NetworkConfig network) {
        NetworkConfig.Builder real = network.toBuilder().clearChannels();
        for (ChannelConfig channel : network.getChannelsList()) {
            List<TierConfig> tiers = channel.getTiersList().stream()
                    .filter(tier -> !tier.getInvented())
                    .toList();
            if (!tiers.isEmpty()) {
                real.addChannels(channel.toBuilder().clearTiers().addAllTiers(tiers));
            }
        }
        return real.build();
    }
}
