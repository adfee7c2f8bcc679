package tv.tiercast.controller.restore;

import com.google.common.base.Joiner;
import com.google.common.collect.Sets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.DatedCatalog;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.operator.SiteOrigin;
import tv.tiercast.controller.operator.SiteOrigins;
import tv.tiercast.controller.operator.SiteOverrides;
import tv.tiercast.controller.operator.TakenBack;
import tv.tiercast.controller.operator.UnruledNetworks;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.site.SealedCatalog;
import tv.tiercast.protocol.site.SiteSettings;
import tv.tiercast.protocol.site.ViewerOverrides;
import tv.tiercast.protocol.ticket.PriorityOverrides;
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
    private final Set<Long> takenCatalogs = new TreeSet<>();
    private final Set<String> leftOut = new TreeSet<>();
    private final @Nullable UnruledHandBack unruled;
    private DatedCatalog catalog;

    HandBack(Settings before) {
        this.before = before;
        this.catalog = DatedCatalog.of(before);
        this.unruled = before.hasUnruled() ? new UnruledHandBack(before.getUnruled(), before.getGeneration()) : null;
        this.origins = SiteOrigins.of(before);
        this.sites = SiteOrigins.sitesOf(before.getConfig());
        before.getOverridesList().forEach(row -> overrides.put(row.getSite(), row));
    }

    void takeCatalog(SealedCatalog kept) {
        if (!catalog.versions().covers(kept)) {
            DatedCatalog theirs = new DatedCatalog(kept.getConfig(), kept.getHistory());
            CatalogMerge.Joined joined = CatalogMerge.of(catalog, theirs);
            CatalogMerge.Joined undone = unruled == null ? joined : unruled.takeCatalog(theirs);
            catalog = joined.catalog();
            leftOut.addAll((UnruledNetworks.isRunning(before) ? undone : joined).leftOut());
            takenCatalogs.add(kept.getConfig().getVersion());
        }
    }

    void takeSite(SiteSettings kept, ViewerOverrides keptOverrides) {
        if (unruled != null) {
            unruled.takeSite(kept);
        }
        int site = kept.getSite();
        SiteOrigin.Builder origin = SiteOrigins.edit(origins, site);
        if (kept.getConfigVersion() > origin.getConfigVersion()) {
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
        boolean undone = UnruledNetworks.isRunning(before);
        Set<Integer> unnamed = unruled == null ? Set.of() : unruled.makeNamesDistinct();
        if (unruled != null && undone) {
            follow(unruled, present.getVersion() + 1);
        } else {
            unnamed = SiteNames.makeDistinct(sites, origins);
        }
        NetworkConfig config = catalog.config().toBuilder()
                .setVersion(present.getVersion())
                .clearSites()
                .addAllSites(sites.values())
                .build();
        boolean changed = !config.equals(present) || catalog.config().getVersion() > present.getVersion();
        // The generation's first configuration stays for a rollback, and so does an operator's.
        Settings kept = changed
                        && (present.getVersion() == before.getGeneration()
                                || present.getVersion() == SettingsEdits.catalogVersion(before))
                ? SettingsEdits.keepingForRollback(before).build()
                : before;
        Settings.Builder next = SiteOrigins.in(kept, origins).clearOverrides().addAllOverrides(overrides.values());
        if (changed || !takenCatalogs.isEmpty()) {
            next.setRestoredFrom(catalog.config().getVersion()).setCatalogHistory(catalog.history());
        }
        if (unruled != null) {
            next.setUnruled(unruled.result());
        }
        if (changed) {
            next.setConfig(config.toBuilder().setVersion(present.getVersion() + 1));
            next.setDatedVersion(next.getConfig().getVersion());
            note(next, "config apply", describeConfig(), next.getConfig().getVersion());
            if (undone) {
                UnruledNetworks.running(next);
            }
        }
        leftOut.removeAll(catalog.items());
        if (!leftOut.isEmpty()) {
            noteLeftOut(
                    next,
                    Concerns.few(List.copyOf(leftOut))
                            + ", which an agent had kept: a name or a group is taken, or a measured score is missing");
        }
        if (!unnamed.isEmpty()) {
            noteLeftOut(next, "the names of sites " + setOf(unnamed) + ": a later version gave them to other sites");
        }
        if (!changedSites.isEmpty() || !unnamed.isEmpty()) {
            next.setTicketKeysVersion(next.getTicketKeysVersion() + 1);
        }
        if (!overriddenSites.isEmpty()) {
            note(next, "priority", "the overrides that sites " + setOf(overriddenSites) + " had kept", 0);
        }
        return SettingsEdits.trimmed(keys.addTo(next.build(), random));
    }

    /** Dates never fall, so what an undone apply had overruled comes back as a ruling of the next version. */
    private void follow(UnruledHandBack network, long version) {
        Map<Integer, SiteConfig> wanted = network.sites();
        for (int site : Sets.union(sites.keySet(), wanted.keySet())) {
            if (!Objects.equals(sites.get(site), wanted.get(site))) {
                changedSites.add(site);
                origins.put(
                        site,
                        SiteOrigins.edit(origins, site)
                                .setConfigVersion(version)
                                .build());
            }
        }
        sites.clear();
        sites.putAll(wanted);
        NetworkConfig config =
                network.catalog().config().toBuilder().setVersion(version).build();
        if (!config.equals(catalog.config().toBuilder().setVersion(version).build())) {
            catalog =
                    new DatedCatalog(config, catalog.historyOfUndo(config, before.getGeneration(), network.catalog()));
        }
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
        if (keptVersion <= (origin.hasUnheard() ? origin.getUnheard().getFromVersion() : ours.getVersion())) {
            return;
        }
        Set<Long> edited = new TreeSet<>(origin.getUnheard().getEditedViewersList());
        if (copy.getKeysVersion() < origin.getUnheard().getEarlierKeysVersion()) {
            edited.addAll(origin.getUnheard().getEarlierViewersList());
        }
        PriorityOverrides ruled = new PriorityOverrides(ours.getOverrides());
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
                        .setVersion(Math.max(keptVersion, ours.getVersion()) + (edited.isEmpty() ? 0 : 1))
                        .setOverrides(merged.columns())
                        .build());
    }

    private String describeConfig() {
        String ofSites = changedSites.isEmpty() ? "" : "the entries that sites " + setOf(changedSites) + " had kept";
        return takenCatalogs.isEmpty()
                ? ofSites
                : "the channels, devices and policy of the lost version "
                        + Joiner.on(" and ").join(takenCatalogs)
                        + ", which an agent had kept"
                        + (ofSites.isEmpty() ? "" : ", and " + ofSites);
    }

    private void noteLeftOut(Settings.Builder next, String what) {
        String remedy = unruled == null || UnruledNetworks.isRunning(before)
                ? ""
                : ". For the network that the sites had: tiercast config rollback "
                        + before.getUnruled().getVersions(0);
        note(next, "left out", what + remedy, 0);
    }

    private static SiteSet setOf(Set<Integer> sites) {
        return SiteSet.of(sites.stream().mapToInt(site -> site));
    }
}
