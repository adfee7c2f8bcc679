package tv.tiercast.core.lineup;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.Holdover;
import tv.tiercast.protocol.config.NetworkConfig;

/** Works out which earlier channels and devices a site must keep, so that a new catalog takes nobody's picture. */
final class Holdovers {
    /** The planner's keys have seven bits for a device, or for none. */
    private static final int MOST_DEVICES = 127;

    private Holdovers() {}

    /** The catalog in which the held items replace those of the same number or name. */
    static NetworkConfig addedTo(NetworkConfig catalog, Holdover held) {
        NetworkConfig.Builder merged = catalog.toBuilder()
                .clearChannels()
                .addAllChannels(replaced(catalog.getChannelsList(), held.getChannelsList(), ChannelConfig::getNumber))
                .clearDevices()
                .addAllDevices(replaced(catalog.getDevicesList(), held.getDevicesList(), DeviceConfig::getName).stream()
                        .limit(MOST_DEVICES)
                        .toList());
        merged.getPolicyBuilder().setMaxGroups(Math.max(catalog.getPolicy().getMaxGroups(), held.getMaxGroups()));
        return merged.build();
    }

    /**
     * What the site must keep, which is nothing as soon as the new lineup has a place for everyone.
     *
     * @param planned the lineup that the pictures were given under
     * @param roomKbps what the site may carry now
     */
    static Holdover needed(WatchedTiers watched, Lineup next, Supplier<Lineup> planned, long roomKbps) {
        Holdover held = Holdover.getDefaultInstance();
        if (watched.fitsIn(next, roomKbps)) {
            return held;
        }
        Lineup before = planned.get();
        SortedSet<Integer> channels = new TreeSet<>();
        // A device that is kept for one channel may not play another that has changed with it.
        while (channels.addAll(harmed(watched, before, next.with(held), roomKbps))) {
            held = differing(before.config(), next.config(), channels, watched.devicesOn(channels));
        }
        return held;
    }

    private static List<Integer> harmed(WatchedTiers watched, Lineup before, Lineup after, long roomKbps) {
        List<Integer> dearer = watched.channels().stream()
                .filter(channel -> watched.leastKbps(after, channel) > watched.leastKbps(before, channel))
                .toList();
        List<Integer> stranded = dearer.stream()
                .filter(channel -> watched.leastKbps(after, channel) == WatchedTiers.NO_WAY)
                .toList();
        return stranded.isEmpty() && watched.leastKbps(after) > roomKbps ? dearer : stranded;
    }

    private static Holdover differing(
            NetworkConfig before, NetworkConfig next, Set<Integer> channels, Set<String> devices) {
        int maxGroups = before.getPolicy().getMaxGroups();
        return Holdover.newBuilder()
                .addAllChannels(before.getChannelsList().stream()
                        .filter(channel -> channels.contains(channel.getNumber())
                                && !next.getChannelsList().contains(channel))
                        .toList())
                .addAllDevices(before.getDevicesList().stream()
                        .filter(device -> devices.contains(device.getName())
                                && !next.getDevicesList().contains(device))
                        .toList())
                .setMaxGroups(maxGroups > next.getPolicy().getMaxGroups() ? maxGroups : 0)
                .build();
    }

    private static <T> List<T> replaced(List<T> items, List<T> held, Function<T, ?> identity) {
        Map<Object, T> byIdentity = new LinkedHashMap<>();
        Stream.concat(items.stream(), held.stream()).forEach(item -> byIdentity.put(identity.apply(item), item));
        return List.copyOf(byIdentity.values());
    }
}
