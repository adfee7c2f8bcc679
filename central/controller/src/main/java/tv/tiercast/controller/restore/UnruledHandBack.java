package tv.tiercast.controller.restore;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tv.tiercast.controller.operator.DatedCatalog;
import tv.tiercast.controller.operator.SiteOrigin;
import tv.tiercast.controller.operator.SiteOrigins;
import tv.tiercast.controller.operator.UnruledNetwork;
import tv.tiercast.controller.operator.UnruledNetworks;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.site.SiteSettings;

/** Takes what sites have kept into the {@link UnruledNetwork}, where no ruling since the loss stands against it. */
final class UnruledHandBack {
    private final UnruledNetwork before;
    private final long generation;
    private final Map<Integer, SiteOrigin> origins = new TreeMap<>();
    private final Map<Integer, SiteConfig> sites;
    private DatedCatalog catalog;

    UnruledHandBack(UnruledNetwork before, long generation) {
        this.before = before;
        this.generation = generation;
        this.catalog = UnruledNetworks.catalogOf(before);
        this.sites = SiteOrigins.sitesOf(before.getConfig());
        before.getSiteOriginsList().forEach(origin -> origins.put(origin.getSite(), origin));
    }

    DatedCatalog catalog() {
        return catalog;
    }

    Map<Integer, SiteConfig> sites() {
        return sites;
    }

    /** Returns the join, which says what stayed out. */
    CatalogMerge.Joined takeCatalog(DatedCatalog kept) {
        CatalogMerge.Joined joined = CatalogMerge.of(catalog, kept);
        catalog = joined.catalog();
        return joined;
    }

    void takeSite(SiteSettings kept) {
        SiteOrigin.Builder origin = SiteOrigins.edit(origins, kept.getSite());
        if (kept.getConfigVersion() > origin.getConfigVersion() && kept.getConfigVersion() < generation) {
            origins.put(
                    kept.getSite(),
                    origin.setConfigVersion(kept.getConfigVersion()).build());
            sites.compute(kept.getSite(), (site, ours) -> kept.hasConfig() ? kept.getConfig() : null);
        }
    }

    /** Returns the sites that have lost their names. */
    Set<Integer> makeNamesDistinct() {
        return SiteNames.makeDistinct(sites, origins);
    }

    UnruledNetwork result() {
        return before.toBuilder()
                .setConfig(catalog.config().toBuilder().addAllSites(sites.values()))
                .setHistory(catalog.history())
                .clearSiteOrigins()
                .addAllSiteOrigins(origins.values())
                .build();
    }
}
