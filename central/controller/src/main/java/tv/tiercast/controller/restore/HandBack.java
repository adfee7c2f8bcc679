package tv.tiercast.controller.restore;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import tv.tiercast.controller.operator.FormerVersions;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.operator.SiteOrigin;
import tv.tiercast.controller.operator.SiteOrigins;
import tv.tiercast.controller.operator.SiteOverrides;
import tv.tiercast.controller.operator.TakenBack;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.site.SiteSettings;
import tv.tiercast.protocol.site.ViewerOverrides;
import tv.tiercast.protocol.ticket.PriorityOverrides;
import tv.tiercast.protocol.ticket.RevokedTokens;
import tv.tiercast.runtime.SiteSet;

/**
 * One edit of the settings that takes in what sites have kept. Each part is taken only if it is newer than ours, so the
 * same copies may come again, and in any order.
 */
final class HandBack {
    private static final int MOST_UNAUDITED = 100;

    private final Settings before;
    private final Map<Integer, SiteOrigin> origins;
    private final Map<Integer, SiteConfig> sites;
    private final Map<Integer, SiteOverrides> overrides = new LinkedHashMap<>();
    private final KeptTicketKeys keys = new KeptTicketKeys();
    private final Set<Integer> changedSites = new TreeSet<>();
    private final Set<Integer> overriddenSites = new TreeSet<>();
    private NetworkConfig catalog;
    private boolean mayPark;
    private long tokenMarks;
    private boolean followsOlderRelease;

    HandBack(Settings before) {
        this.before = before;
        this.catalog = SettingsEdits.catalogOf(before);
        this.origins = SiteOrigins.of(before);
        this.sites = SiteOrigins.sitesOf(before.getConfig());
        before.getOverridesList().forEach(row -> overrides.put(row.getSite(), row));
    }

    /** The newest catalog counts, whole, and with the leave to park that it was applied with. */
    void takeCatalog(NetworkConfig kept, boolean withLeave) {
        if (kept.getVersion() > catalog.getVersion()) {
            catalog = kept;
            mayPark = withLeave;
        }
    }

    void takeSite(SiteSettings kept, ViewerOverrides keptOverrides) {
        int site = kept.getSite();
        SiteOrigin.Builder origin = SiteOrigins.edit(origins, site);
        if (origin.hasUnheard()) {
            tokenMarks = Math.max(tokenMarks, tokenMarksOf(kept));
            followsOlderRelease |= !kept.hasTokenMarks() && Generations.isPastTheLoss(kept, origin.getUnheard());
        }
        // An entry that never changed has no version, and only a backup is sure to have it.
        boolean first =
                origin.getConfigVersion() == 0 && kept.hasConfig() && (origin.hasUnheard() || !sites.containsKey(site));
        if (first || kept.getConfigVersion() > origin.getConfigVersion()) {
            SiteConfig ours = kept.hasConfig() ? sites.put(site, kept.getConfig()) : sites.remove(site);
            if (!Objects.equals(ours, sites.get(site))) {
                changedSites.add(site);
            }
            origin.setConfigVersion(kept.getConfigVersion());
            origins.put(
                    site,
                    origin.setAwaitedIn(ours == null ? before.getGeneration() : origin.getAwaitedIn())
                            .build());
        }
        takeOverrides(origin.build(), kept, new PriorityOverrides(keptOverrides));
        takeKeys(kept);
    }

    /** A key's seal is good enough for the news of its own retirement. */
    void takeKeys(SiteSettings kept) {
        keys.add(kept, before);
    }

    /** The site has nothing more to hand back. */
    void onHeard(int site) {
        origins.computeIfPresent(
                site, (unused, origin) -> origin.toBuilder().clearUnheard().build());
    }

    /** @param random must be unpredictable */
    Settings result(LongSupplier random) {
        NetworkConfig present = before.getConfig();
        Set<Integer> unnamed = SiteNames.makeDistinct(sites, origins);
        NetworkConfig config = catalog.toBuilder()
                .setVersion(present.getVersion())
                .clearSites()
                .addAllSites(sites.values())
                .build();
        boolean changed = !config.equals(present) || catalog.getVersion() > present.getVersion();
        // The generation's first configuration stays for a rollback, and so does an operator's.
        // So does one whose catalog is replaced, since a site may have to hold a part of it over.
        boolean keeps = changed
                && (hasTakenCatalog()
                        || present.getVersion() == before.getGeneration()
                        || present.getVersion() == SettingsEdits.catalogVersion(before));
        Settings kept = keeps ? SettingsEdits.keepingForRollback(before).build() : before;
        Settings.Builder next = SiteOrigins.in(kept, origins).clearOverrides().addAllOverrides(overrides.values());
        if (changed || hasTakenCatalog()) {
            next.setRestoredFrom(catalog.getVersion());
        }
        if (changed) {
            next.setConfig(config.toBuilder().setVersion(present.getVersion() + 1));
            next.setDatedVersion(next.getConfig().getVersion());
            note(next, "config apply", describeConfig(), next.getConfig().getVersion());
        }
        long version = next.getConfig().getVersion();
        FormerVersions.redirect(next, present.getVersion(), keeps ? present.getVersion() : version);
        if (hasTakenCatalog()) {
            FormerVersions.add(next, catalog.getVersion(), version)
                    .setParkingAllowedIn(mayPark ? catalog.getVersion() : before.getParkingAllowedIn());
        }
        if (!unnamed.isEmpty()) {
            note(
                    next,
                    "left out",
                    "the names of sites " + setOf(unnamed) + ": a later version gave them to other sites",
                    0);
        }
        next.setDeclarationsSealed(before.getDeclarationsSealed() && !followsOlderRelease);
        next.setLostTokenMarks(
                (int) Math.min(RevokedTokens.MOST_KEPT, Math.max(tokenMarks, before.getLostTokenMarks())));
        if (!changedSites.isEmpty() || !unnamed.isEmpty() || next.getLostTokenMarks() != before.getLostTokenMarks()) {
            next.setTicketKeysVersion(next.getTicketKeysVersion() + 1);
        }
        if (!overriddenSites.isEmpty()) {
            note(next, "priority", "the overrides that sites " + setOf(overriddenSites) + " had kept", 0);
        }
        return SettingsEdits.trimmed(keys.addTo(next.build(), random));
    }

    static Settings.Builder note(Settings.Builder settings, String action, String detail, long configVersion) {
        if (settings.getUnauditedCount() >= MOST_UNAUDITED) {
            settings.removeUnaudited(0);
        }
        return settings.addUnaudited(
                TakenBack.newBuilder().setAction(action).setDetail(detail).setConfigVersion(configVersion));
    }

    /** What an operator has ruled since the loss goes on top. */
    private void takeOverrides(SiteOrigin origin, SiteSettings copy, PriorityOverrides kept) {
        long keptVersion = copy.getOverridesVersion();
        int site = origin.getSite();
        SiteOverrides ours = overrides.getOrDefault(site, SiteOverrides.getDefaultInstance());
        boolean counted =
                keptVersion > (origin.hasUnheard() ? origin.getUnheard().getFromVersion() : ours.getVersion());
        boolean forked =
                Generations.isOfLaterOne(copy, origin) && !kept.columns().equals(ours.getOverrides());
        if (!counted && !forked) {
            return;
        }
        Set<Long> edited = new TreeSet<>(origin.getUnheard().getEditedViewersList());
        if (copy.getKeysVersion() < origin.getUnheard().getEarlierKeysVersion()) {
            edited.addAll(origin.getUnheard().getEarlierViewersList());
        }
        PriorityOverrides ruled = new PriorityOverrides(ours.getOverrides());
        if (!counted) {
            // That history may never have had ours, so its silence clears none.
            ruled.viewers().stream().filter(viewer -> kept.get(viewer) == null).forEach(edited::add);
        }
        PriorityOverrides merged = kept;
        for (long viewer : edited) {
            merged = merged.with(viewer, ruled.get(viewer));
        }
        // They must still fit the forwarder's note.
        for (int row = kept.viewers().size() - 1; merged.viewers().size() > PriorityOverrides.MAX_PER_SITE; row--) {
            long viewer = kept.viewers().get(row);
            merged = edited.contains(viewer) ? merged : merged.with(viewer, null);
        }
        if (!merged.equals(ruled)) {
            overriddenSites.add(site);
        }
        overrides.put(
                site,
                SiteOverrides.newBuilder()
                        .setSite(site)
                        .setVersion(Math.max(keptVersion, ours.getVersion())
                                + (edited.isEmpty() && keptVersion > ours.getVersion() ? 0 : 1))
                        .setOverrides(merged.columns())
                        .addAllNumbered(SettingsEdits.newestOf(ours.getNumberedList(), copy.getNumberedList()))
                        .build());
    }

    /** Releases up to 0.6.0 seal no count, but each of their marks raised the version of the keys. */
    private static long tokenMarksOf(SiteSettings kept) {
        return kept.hasTokenMarks() ? kept.getTokenMarks() : kept.getKeysVersion() - kept.getOverridesVersion();
    }

    private String describeConfig() {
        String ofSites = changedSites.isEmpty() ? "" : "the entries that sites " + setOf(changedSites) + " had kept";
        return !hasTakenCatalog()
                ? ofSites
                : "the channels, devices and policy of the lost version "
                        + catalog.getVersion()
                        + ", which an agent had kept"
                        + (ofSites.isEmpty() ? "" : ", and " + ofSites);
    }

    private boolean hasTakenCatalog() {
        return catalog.getVersion() > SettingsEdits.catalogVersion(before);
    }

    private static SiteSet setOf(Set<Integer> sites) {
        return SiteSet.of(sites.stream().mapToInt(site -> site));
    }
}
