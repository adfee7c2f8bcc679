package tv.tiercast.api.service;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.api.model.AuditEntry;
import tv.tiercast.api.model.TokenHash;
import tv.tiercast.api.wire.BearerTokens;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.query.SiteState;

/** After a restore, revokes again each token that a site knows to have been revoked since the backup. */
public final class RestoredTokens {
    private static final Logger LOG = LoggerFactory.getLogger(RestoredTokens.class);
    private static final long LOOK_EVERY_MS = 500;

    /** Every site that was in touch at a revocation knows of it, so the last ones need not be waited for. */
    private static final long LOOKS_WITH_SITES = TimeUnit.HOURS.toMillis(1) / LOOK_EVERY_MS;

    private final Backend backend;
    private final FleetQueries fleet;
    private long looksWithSites;

    private RestoredTokens(Backend backend, FleetQueries fleet) {
        this.backend = backend;
        this.fleet = fleet;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // tryTo() catches what it can throw
    public static void watch(Backend backend, FleetQueries fleet, ScheduledExecutorService timer) {
        RestoredTokens tokens = new RestoredTokens(backend, fleet);
        timer.scheduleWithFixedDelay(() -> SettingsWriter.tryTo(tokens::look), 0, LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    private void look() {
        if (backend.settings().getRestoredTokensCount() == 0) {
            return;
        }
        List<SiteState> sites = fleet.view().states();
        Set<Long> revoked = sites.stream()
                .flatMap(site -> site.getRevokedTokensList().stream())
                .collect(Collectors.toSet());
        for (TokenHash token : backend.access().getTokensList()) {
            if (revoked.contains(BearerTokens.mark(token))) {
                SettingsWriter.update(backend, settings -> revoke(token, settings));
                LOG.warn(
                        "The token '{}' was revoked after the backup, and is revoked again. If you have no other,"
                                + " restore anew with --keep {}",
                        token.getName(),
                        token.getName());
            }
        }
        if (sites.stream().anyMatch(SiteState::getConnected) && ++looksWithSites > LOOKS_WITH_SITES) {
            SettingsWriter.update(
                    backend,
                    settings -> settings.toBuilder().clearRestoredTokens().build());
        }
    }

    private static Settings revoke(TokenHash token, Settings settings) {
        if (!Backend.accessOf(settings).getTokensList().contains(token)) {
            return settings; // another controller was first
        }
        AuditEntry entry = AuditEntries.of(
                AuditEntries.NOBODY, "token revoke", token.getName() + ", as it had been since the backup");
        return AuditEntries.addedTo(TokenCalls.without(token, settings), List.of(entry));
    }
}
