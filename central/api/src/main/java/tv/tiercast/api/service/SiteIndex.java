package tv.tiercast.api.service;

import com.google.common.base.Suppliers;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.Regions;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.runtime.SiteSet;

/** One version of the configuration, with its sites at hand by number, name and region. */
final class SiteIndex {
    private final NetworkConfig config;
    private final SortedMap<Integer, SiteConfig> byNumber = new TreeMap<>();
    private final Map<String, SiteConfig> byName = new HashMap<>();
    private final Supplier<Lineup> lineup;
    private final Supplier<Map<String, List<SiteConfig>>> byRegion = Suppliers.memoize(
            () -> all().stream().collect(Collectors.groupingBy(site -> Regions.key(site.getRegion()))));

    SiteIndex(NetworkConfig config) {
        this.config = config;
        this.lineup = Suppliers.memoize(() -> Lineup.of(config));
        for (SiteConfig site : config.getSitesList()) {
            byNumber.put(site.getId(), site);
            if (!site.getName().isEmpty()) {
                byName.put(site.getName(), site);
            }
        }
    }

    NetworkConfig config() {
        return config;
    }

    Lineup lineup() {
        return lineup.get();
    }

    /** By rising number. */
    Collection<SiteConfig> all() {
        return byNumber.values();
    }

    @Nullable
    SiteConfig find(int number) {
        return byNumber.get(number);
    }

    SiteConfig site(int number) {
        SiteConfig site = byNumber.get(number);
        if (site == null) {
            throw ApiException.notFound(noSite(number));
        }
        return site;
    }

    String noSite(int number) {
        return "there is no site " + Integer.toUnsignedString(number) + "; " + known();
    }

    SiteConfig site(String numberOrName) {
        SiteConfig named = byName.get(numberOrName);
        if (named == null && !numberOrName.matches("\\d{1,9}")) {
            throw ApiException.notFound("no site is named '" + numberOrName + "'; " + known());
        }
        return named != null ? named : site(Integer.parseInt(numberOrName));
    }

    /** A name, a list of numbers and ranges, or {@code all}. */
    List<SiteConfig> sites(String text) {
        if (text.equalsIgnoreCase("all")) {
            return List.copyOf(all());
        }
        return text.matches("[\\d\\s,/-]+")
                ? SiteSet.parse(text).stream().mapToObj(this::site).toList()
                : List.of(site(text));
    }

    List<SiteConfig> region(String region) {
        List<SiteConfig> sites = byRegion.get().getOrDefault(Regions.key(region), List.of());
        if (sites.isEmpty() || Regions.key(region).isEmpty()) {
            String regions = all().stream()
                    .map(SiteConfig::getRegion)
                    .filter(name -> !name.isEmpty())
                    .distinct()
                    .limit(20)
                    .collect(Collectors.joining(", "));
            throw ApiException.notFound("no site is in region '" + region + "'; "
                    + (regions.isEmpty() ? "the network has no regions" : "regions include " + regions));
        }
        return sites;
    }

    String channelName(int channel) {
        Ladder ladder = lineup().ladder(channel);
        return ladder == null ? "channel " + channel : ladder.name();
    }

    /** By its number or name. */
    Ladder ladder(String channel) {
        Ladder ladder =
                channel.matches("\\d{1,5}") ? lineup().ladder(Integer.parseInt(channel)) : lineup().ladder(channel);
        if (ladder == null) {
            throw ApiException.notFound("there is no channel '" + channel + "'");
        }
        return ladder;
    }

    private String known() {
        return byNumber.isEmpty()
                ? "the network has no sites yet"
                : "the network has " + byNumber.size() + " sites, numbered " + byNumber.firstKey() + " to "
                        + byNumber.lastKey();
    }
}
