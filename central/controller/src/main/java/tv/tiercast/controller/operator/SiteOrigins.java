package tv.tiercast.controller.operator;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.runtime.SiteSet;

/** Keeps each site's {@link SiteOrigin}, by which its copy of its settings and the controllers' are told apart. */
public final class SiteOrigins {
    private SiteOrigins() {}

    /** By site. The caller may change the map. */
    public static Map<Integer, SiteOrigin> of(Settings settings) {
        Map<Integer, SiteOrigin> origins = new TreeMap<>();
        settings.getSiteOriginsList().forEach(origin -> origins.put(origin.getSite(), origin));
        return origins;
    }

    public static Settings.Builder in(Settings settings, Map<Integer, SiteOrigin> origins) {
        return settings.toBuilder().clearSiteOrigins().addAllSiteOrigins(origins.values());
    }

    public static SiteOrigin.Builder edit(Map<Integer, SiteOrigin> origins, int site) {
        return origins.getOrDefault(site, SiteOrigin.getDefaultInstance()).toBuilder()
                .setSite(site);
    }

    /** Makes the site's state unknown until it has reported in this generation. */
    public static void await(
            Map<Integer, SiteOrigin> origins,
            int site,
            long generation,
            long overridesVersion,
            long ticketKeysVersion) {
        SiteOrigin.Builder origin = edit(origins, site).setAwaitedIn(generation);
        if (!origin.hasUnheard()) {
            origin.getUnheardBuilder().setFromVersion(overridesVersion).setFromTicketKeysVersion(ticketKeysVersion);
        }
        origins.put(site, origin.build());
    }

    /** At a further loss. The lost controllers may since have heard the sites, and sent them the rulings that were waiting. */
    public static void ageRulings(Map<Integer, SiteOrigin> origins, long keysVersion) {
        origins.replaceAll((site, origin) -> {
            UnheardOverrides unheard = origin.getUnheard();
            return unheard.getEditedViewersCount() == 0
                    ? origin
                    : origin.toBuilder()
                            .setUnheard(unheard.toBuilder()
                                    .clearEditedViewers()
                                    .addAllEarlierViewers(unheard.getEditedViewersList())
                                    .setEarlierKeysVersion(keysVersion))
                            .build();
        });
    }

    public static Map<Integer, Long> overridesVersions(Settings settings) {
        Map<Integer, Long> versions = new HashMap<>();
        settings.getOverridesList().forEach(row -> versions.put(row.getSite(), row.getVersion()));
        return versions;
    }

    /** By number, in the configuration's order. The caller may change the map. */
    public static Map<Integer, SiteConfig> sitesOf(NetworkConfig config) {
        Map<Integer, SiteConfig> sites = new LinkedHashMap<>();
        config.getSitesList().forEach(site -> sites.put(site.getId(), site));
        return sites;
    }

    /** Whether a controller of 0.4.0 made the configuration, and so noted no site's change. */
    public static boolean isUndated(Settings settings) {
        return settings.getDatedVersion() != settings.getConfig().getVersion();
    }

    /** Takes every entry of an undated configuration as new in it, and has the sites sent their copies. */
    public static Settings dated(Settings settings) {
        if (!isUndated(settings)) {
            return settings;
        }
        long version = settings.getConfig().getVersion();
        Map<Integer, SiteOrigin> origins = of(settings);
        for (int site : Sets.union(
                        origins.keySet(), sitesOf(settings.getConfig()).keySet())
                .immutableCopy()) {
            origins.put(site, edit(origins, site).setConfigVersion(version).build());
        }
        return in(settings, origins)
                .setDatedVersion(version)
                .setTicketKeysVersion(settings.getTicketKeysVersion() + 1)
                .build();
    }

    /** Whether the site may hold later settings than the controllers have. */
    public static boolean isUnheard(Settings settings, int site) {
        return edit(of(settings), site).hasUnheard();
    }

    public static boolean anyUnheard(Settings settings) {
        return settings.getSiteOriginsList().stream().anyMatch(SiteOrigin::hasUnheard);
    }

    /** The sites that may hold a later network than the controllers have. An apply would overrule it, and so gives them up. */
    public static SiteSet inDoubt(Settings settings) {
        SiteSet unheard = SiteSet.of(settings.getSiteOriginsList().stream()
                .filter(origin -> origin.hasUnheard() && origin.getConfigVersion() < settings.getGeneration())
                .mapToInt(SiteOrigin::getSite));
        // One that has been removed is not awaited, since it may be gone for good.
        return unheard.size() == 0
                ? unheard
                : SiteSet.of(settings.getConfig().getSitesList().stream()
                        .mapToInt(SiteConfig::getId)
                        .filter(unheard::contains));
    }

    /** Dates the sites whose entries an operator changes, or states again while they are in doubt. They get their new copies with their ticket keys. */
    static Settings.Builder onConfig(Settings settings, NetworkConfig next) {
        Map<Integer, SiteConfig> before = sitesOf(settings.getConfig());
        Map<Integer, SiteConfig> after = sitesOf(next);
        SiteSet inDoubt = inDoubt(settings);
        if (before.equals(after) && inDoubt.size() == 0) {
            return settings.toBuilder();
        }
        Map<Integer, SiteOrigin> origins = of(settings);
        Map<Integer, Long> overrides = overridesVersions(settings);
        for (int site : Sets.union(before.keySet(), after.keySet())) {
            if (inDoubt.contains(site) || !Objects.equals(before.get(site), after.get(site))) {
                origins.put(
                        site,
                        edit(origins, site).setConfigVersion(next.getVersion()).build());
            }
            // The lost cluster may have had it.
            if (!before.containsKey(site) && edit(origins, site).getAwaitedIn() < settings.getGeneration()) {
                await(origins, site, settings.getGeneration(), overrides.getOrDefault(site, 0L), 0);
            }
        }
        return in(settings, origins).setTicketKeysVersion(settings.getTicketKeysVersion() + 1);
    }

    /** Notes whose override is ruled on while the site's own are unheard, so that the ruling outlasts them. */
    static void onOverride(Settings.Builder settings, int site, long viewer) {
        for (int row = 0; row < settings.getSiteOriginsCount(); row++) {
            SiteOrigin origin = settings.getSiteOrigins(row);
            if (origin.getSite() == site && origin.hasUnheard()) {
                Set<Long> edited = new TreeSet<>(origin.getUnheard().getEditedViewersList());
                edited.add(viewer);
                settings.setSiteOrigins(
                        row,
                        origin.toBuilder()
                                .setUnheard(origin.getUnheard().toBuilder()
                                        .clearEditedViewers()
                                        .addAllEditedViewers(edited)));
            }
        }
    }
}
