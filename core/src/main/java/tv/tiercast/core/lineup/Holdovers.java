package tv.tiercast.core.lineup;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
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
import tv.tiercast.protocol.config.DisabledTier;
import tv.tiercast.protocol.config.Holdover;
import tv.tiercast.protocol.config.NetworkConfig;

/** Works out which earlier channels, devices and tiers a site must keep, so that a new catalog takes nobody's picture. */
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

    /** Those of the catalog's disabled tiers that the site must keep, since it has no room for the tiers above them. */
    static List<DisabledTier> keptInService(WatchedTiers watched, Lineup next, long roomKbps, long wallMs) {
        List<DisabledTier> disabled =
                new ArrayList<>(TierFacts.running(next.config().getDisabledTiersList(), wallMs));
        disabled.sort(Comparator.comparing(tier -> !tier.getAllowParking()));
        List<DisabledTier> kept = new ArrayList<>(0);
        Int2IntMap goneByChannel = new Int2IntOpenHashMap(0);
        long spareKbps = disabled.isEmpty() ? 0 : roomKbps - watched.leastKbps(next);
        for (DisabledTier tier : disabled) {
            int channel = tier.getChannel();
            Ladder ladder = next.ladder(channel);
            int before = goneByChannel.get(channel);
            int after = before | (ladder == null ? 0 : ladder.bitOf(tier.getKbps()));
            long moreKbps = watched.leastKbps(next, channel, after) - watched.leastKbps(next, channel, before);
            if (tier.getAllowParking() || moreKbps <= Math.max(0, spareKbps)) {
                goneByChannel.put(channel, after);
                spareKbps -= moreKbps;
            } else {
                kept.add(tier);
            }
        }
        return kept;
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
