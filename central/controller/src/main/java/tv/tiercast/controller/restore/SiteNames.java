package tv.tiercast.controller.restore;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import tv.tiercast.controller.operator.SiteOrigin;
import tv.tiercast.controller.operator.SiteOrigins;
import tv.tiercast.protocol.config.SiteConfig;

/** Sites hand their entries back one by one and from different versions, so two may claim one name. */
final class SiteNames {
    private SiteNames() {}

    /** Leaves each name to the latest entry that has it, and returns the sites that have lost theirs. */
    static Set<Integer> makeDistinct(Map<Integer, SiteConfig> sites, Map<Integer, SiteOrigin> origins) {
        List<SiteConfig> latestFirst = sites.values().stream()
                .filter(site -> !site.getName().isEmpty())
                .sorted(Comparator.comparingLong(
                        site -> -SiteOrigins.edit(origins, site.getId()).getConfigVersion()))
                .toList();
        Set<String> taken = new HashSet<>();
        Set<Integer> unnamed = new TreeSet<>();
        for (SiteConfig site : latestFirst) {
            if (!taken.add(site.getName())) {
                sites.put(site.getId(), site.toBuilder().clearName().build());
                unnamed.add(site.getId());
            }
        }
        return unnamed;
    }
}
