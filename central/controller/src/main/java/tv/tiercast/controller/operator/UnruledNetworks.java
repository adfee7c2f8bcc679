package tv.tiercast.controller.operator;

import java.util.List;
import tv.tiercast.protocol.config.NetworkConfig;

/** Keeps the {@link UnruledNetwork}, by which an apply can be undone that came before the sites had reported. */
public final class UnruledNetworks {
    private UnruledNetworks() {}

    /** Whether a rollback to this version gives the unruled network. */
    public static boolean standsFor(Settings settings, long version) {
        return settings.getUnruled().getVersionsList().contains(version);
    }

    /** Whether the applies since the loss have been undone, so that whatever sites hand back counts. */
    public static boolean isRunning(Settings settings) {
        return standsFor(settings, settings.getConfig().getVersion());
    }

    public static DatedCatalog catalogOf(UnruledNetwork unruled) {
        return new DatedCatalog(unruled.getConfig().toBuilder().clearSites().build(), unruled.getHistory());
    }

    /** Sets the network aside if an apply would now be the first to overrule sites that have not reported. */
    static Settings beforeApply(Settings settings) {
        long catalogVersion = SettingsEdits.catalogVersion(settings);
        if (catalogVersion >= settings.getGeneration()
                || SiteOrigins.inDoubt(settings).size() == 0) {
            return settings;
        }
        return settings.toBuilder()
                .setUnruled(UnruledNetwork.newBuilder()
                        .setConfig(settings.getConfig().toBuilder().setVersion(catalogVersion))
                        .setHistory(settings.getCatalogHistory())
                        .addAllSiteOrigins(settings.getSiteOriginsList())
                        .addVersions(settings.getConfig().getVersion()))
                .build();
    }

    /** Notes that the present version has the unruled network's contents. */
    public static Settings.Builder running(Settings.Builder settings) {
        return settings.setUnruled(settings.getUnruled().toBuilder()
                .addVersions(settings.getConfig().getVersion()));
    }

    /** The network goes with the last version that stands for it. */
    static Settings pruned(Settings settings) {
        if (!settings.hasUnruled()) {
            return settings;
        }
        List<Long> kept = SettingsEdits.keptConfigs(settings)
                .map(NetworkConfig::getVersion)
                .filter(version -> standsFor(settings, version))
                .toList();
        Settings.Builder next = settings.toBuilder();
        next.getUnruledBuilder().clearVersions().addAllVersions(kept);
        return (kept.isEmpty() ? next.clearUnruled() : next).build();
    }
}
