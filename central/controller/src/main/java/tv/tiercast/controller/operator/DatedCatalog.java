package tv.tiercast.controller.operator;

import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tv.tiercast.protocol.CatalogVersions;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.CatalogHistory;
import tv.tiercast.protocol.site.CatalogHistory.Gap;
import tv.tiercast.protocol.site.CatalogHistory.Ruling;

/**
 * A catalog that knows when an operator last ruled on each of its items, which are its channels and devices.
 *
 * @param config without sites, under the version that was last applied
 */
public record DatedCatalog(NetworkConfig config, CatalogHistory history) {
    private static final int MOST_GAPS = 32;
    private static final int MOST_REMOVALS = 2_000;

    public static DatedCatalog of(Settings settings) {
        return new DatedCatalog(
                settings.getConfig().toBuilder()
                        .clearSites()
                        .setVersion(SettingsEdits.catalogVersion(settings))
                        .build(),
                settings.getCatalogHistory());
    }

    /** Gives the catalog a history of bounded size. */
    public static DatedCatalog of(NetworkConfig config, List<Gap> gaps, Map<String, Long> rulings) {
        Set<String> items = itemsOf(config);
        List<Ruling> all = rulings.entrySet().stream()
                .map(each -> Ruling.newBuilder()
                        .setItem(each.getKey())
                        .setVersion(each.getValue())
                        .build())
                .sorted(Comparator.comparingLong(Ruling::getVersion).reversed().thenComparing(Ruling::getItem))
                .toList();
        Stream<Ruling> older =
                all.stream().filter(each -> items.contains(each.getItem()) && each.getVersion() != config.getVersion());
        // Only a catalog from a gap can bring back what was removed.
        Stream<Ruling> removals =
                all.stream().filter(each -> !items.contains(each.getItem())).limit(gaps.isEmpty() ? 0 : MOST_REMOVALS);
        return new DatedCatalog(
                config,
                CatalogHistory.newBuilder()
                        .addAllGaps(gaps.subList(Math.max(0, gaps.size() - MOST_GAPS), gaps.size()))
                        .addAllRulings(Stream.concat(older, removals).toList())
                        .build());
    }

    public static String item(ChannelConfig channel) {
        return "channel " + channel.getNumber();
    }

    public static String item(DeviceConfig device) {
        return "device " + device.getName();
    }

    public Set<String> items() {
        return itemsOf(config);
    }

    public CatalogVersions versions() {
        return new CatalogVersions(config.getVersion(), history);
    }

    /** By item, the version that last named it or removed it. The caller may change the map. */
    public Map<String, Long> rulings() {
        Map<String, Long> rulings = new HashMap<>();
        items().forEach(item -> rulings.put(item, config.getVersion()));
        history.getRulingsList().forEach(each -> rulings.put(each.getItem(), each.getVersion()));
        return rulings;
    }

    /** An operator's network rules on all that it names, and on all that the operator could see. */
    public CatalogHistory historyOf(NetworkConfig applied, long generation) {
        CatalogHistory.Builder next = history.toBuilder();
        if (generation > config.getVersion()) {
            next.addGapsBuilder().setAfter(config.getVersion()).setBefore(generation);
        }
        Map<String, Long> rulings = rulings();
        Sets.union(items(), itemsOf(applied)).forEach(item -> rulings.put(item, applied.getVersion()));
        return of(applied, next.getGapsList(), rulings).history();
    }

    /** The same for an undo. It rules on nothing that it lacks, which the lost cluster may have had. */
    public CatalogHistory historyOfUndo(NetworkConfig applied, long generation, DatedCatalog unruled) {
        Map<String, Long> rulings = unruled.rulings();
        itemsOf(applied).forEach(item -> rulings.put(item, applied.getVersion()));
        return of(applied, historyOf(applied, generation).getGapsList(), rulings)
                .history();
    }

    private static Set<String> itemsOf(NetworkConfig config) {
        Set<String> items = new LinkedHashSet<>();
        config.getDevicesList().forEach(device -> items.add(item(device)));
        config.getChannelsList().forEach(channel -> items.add(item(channel)));
        return items;
    }
}
