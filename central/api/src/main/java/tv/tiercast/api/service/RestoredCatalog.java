package tv.tiercast.api.service;

import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import tv.tiercast.api.model.AuditEntry;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.protocol.config.NetworkConfig;

/** After a restore, commits the channels, devices and policy that the lost cluster last gave its agents. */
public final class RestoredCatalog {
    private static final long LOOK_EVERY_MS = 200;

    private RestoredCatalog() {}

    @SuppressWarnings("FutureReturnValueIgnored") // tryTo() catches what it can throw
    public static void watch(Backend backend, ScheduledExecutorService timer) {
        timer.scheduleWithFixedDelay(
                () -> SettingsWriter.tryTo(() -> look(backend)), 0, LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    private static void look(Backend backend) {
        NetworkConfig catalog = backend.lostCatalog();
        if (catalog != null && SettingsEdits.lacksCatalog(backend.settings(), catalog.getVersion())) {
            SettingsWriter.update(backend, settings -> recovered(settings, catalog));
        }
    }

    /** The backup's configuration stays, for a rollback. */
    private static Settings recovered(Settings settings, NetworkConfig catalog) {
        if (!SettingsEdits.lacksCatalog(settings, catalog.getVersion())) {
            return settings; // another controller, or an operator, was first
        }
        NetworkConfig whole = catalog.toBuilder()
                .addAllSites(settings.getConfig().getSitesList())
                .build();
        Settings next = SettingsEdits.withRestoredConfig(SettingsEdits.withConfig(settings, whole), whole)
                .build();
        AuditEntry entry = AuditEntries.of(
                        AuditEntries.NOBODY,
                        "config apply",
                        "the channels, devices and policy of the lost cluster's version " + catalog.getVersion()
                                + ", which an agent had kept")
                .toBuilder()
                .setConfigVersion(next.getConfig().getVersion())
                .build();
        AuditEntries.log(entry);
        return AuditEntries.addedTo(ConfigCalls.trimmed(next), List.of(entry));
    }
}
