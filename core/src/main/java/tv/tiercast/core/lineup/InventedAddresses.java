package tv.tiercast.core.lineup;

import java.util.SortedMap;
import java.util.TreeMap;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;

/** The channels that cannot be shown at a site which steers real video, since no encoder sends one of their tiers. */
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
}
