package tv.tiercast.controller.restore;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import tv.tiercast.controller.operator.DatedCatalog;
import tv.tiercast.core.lineup.CodecRule;
import tv.tiercast.protocol.CatalogVersions;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.NetworkConfig;

/** Joins two catalogs. For each channel and device the operator's latest ruling stands, and for the policy too. */
final class CatalogMerge {
    private final Side later;
    private final Side earlier;
    private final Map<String, Long> rulings;

    /** @param leftOut the items that nobody has removed, but that cannot run beside later ones */
    record Joined(DatedCatalog catalog, Set<String> leftOut) {}

    private record Side(NetworkConfig config, Set<String> items, CatalogVersions versions, Map<String, Long> rulings) {
        Side(DatedCatalog catalog) {
            this(catalog.config(), catalog.items(), catalog.versions(), catalog.rulings());
        }

        /** An item that is missing although that version is allowed for has been removed since. */
        boolean overrules(String item, long version) {
            return rulings.getOrDefault(item, 0L) > version || (!items.contains(item) && versions.contains(version));
        }

        long versionOf(String item) {
            return rulings.getOrDefault(item, 0L);
        }
    }

    private CatalogMerge(DatedCatalog later, DatedCatalog earlier) {
        this.later = new Side(later);
        this.earlier = new Side(earlier);
        this.rulings = later.rulings();
        this.earlier.rulings.forEach((item, version) -> rulings.merge(item, version, Math::max));
    }

    static Joined of(DatedCatalog ours, DatedCatalog theirs) {
        return (theirs.config().getVersion() > ours.config().getVersion()
                        ? new CatalogMerge(theirs, ours)
                        : new CatalogMerge(ours, theirs))
                .result();
    }

    private Joined result() {
        List<DeviceConfig> devices = standing(NetworkConfig::getDevicesList, DatedCatalog::item);
        List<ChannelConfig> channels = standing(NetworkConfig::getChannelsList, DatedCatalog::item);
        long last = later.config.getVersion();
        GrowingCatalog merged = new GrowingCatalog(later.config.toBuilder()
                .clearDevices()
                .addAllDevices(ofVersion(last, devices, DatedCatalog::item))
                .clearChannels()
                .addAllChannels(ofVersion(last, channels, DatedCatalog::item))
                .build());
        Set<Long> versions = new TreeSet<>(Comparator.reverseOrder());
        rulings.values().stream().filter(version -> version != last).forEach(versions::add);
        for (long version : versions) {
            merged.add(
                    ofVersion(version, devices, DatedCatalog::item), ofVersion(version, channels, DatedCatalog::item));
        }
        NetworkConfig config = merged.config();
        DatedCatalog catalog = DatedCatalog.of(
                config.equals(later.config) ? config : CodecRule.settle(config),
                later.versions.gapsWith(earlier.versions),
                rulings);
        Set<String> leftOut = new TreeSet<>();
        devices.forEach(device -> leftOut.add(DatedCatalog.item(device)));
        channels.forEach(channel -> leftOut.add(DatedCatalog.item(channel)));
        leftOut.removeAll(catalog.items());
        return new Joined(catalog, leftOut);
    }

    private <T> List<T> standing(Function<NetworkConfig, List<T>> all, Function<T, String> item) {
        Set<String> taken = new HashSet<>();
        return Stream.concat(
                        all.apply(later.config).stream().filter(each -> stands(item.apply(each), later, earlier)),
                        all.apply(earlier.config).stream().filter(each -> stands(item.apply(each), earlier, later)))
                .filter(each -> taken.add(item.apply(each)))
                .toList();
    }

    private static boolean stands(String item, Side holder, Side other) {
        return !other.overrules(item, holder.versionOf(item));
    }

    private <T> List<T> ofVersion(long version, List<T> all, Function<T, String> item) {
        return all.stream()
                .filter(each -> rulings.getOrDefault(item.apply(each), 0L) == version)
                .toList();
    }
}
