package tv.tiercast.api.service;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.api.model.AuditEntry;
import tv.tiercast.api.model.TokenHash;
import tv.tiercast.api.wire.BearerTokens;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SiteOrigins;
import tv.tiercast.protocol.ticket.RevokedTokens;

/** Once the controllers have lost history, revokes again each token that the sites know, or may have known, as revoked. */
public final class RestoredTokens {
    private static final Logger LOG = LoggerFactory.getLogger(RestoredTokens.class);
    private static final long LOOK_EVERY_MS = 200;
    /** The controller that heard a site commits what it said of tokens at its own next look, so the others wait for that. */
    private static final int LOOKS_BEFORE_RELEASE = 10;

    /** Hardly any mark is as small as a time of day. */
    private static final long LATEST_WALL_MS = 1L << 44;

    private final Backend backend;
    private List<TokenHash> toRelease = List.of();
    private int looksSinceReports;

    private RestoredTokens(Backend backend) {
        this.backend = backend;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // tryTo() catches what it can throw
    public static void watch(Backend backend, ScheduledExecutorService timer) {
        RestoredTokens tokens = new RestoredTokens(backend);
        timer.scheduleWithFixedDelay(() -> SettingsWriter.tryTo(tokens::look), 0, LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    /** Gives the kept tokens their new marks, and revokes those that have one of these, even the last operator's. */
    static Settings revised(Settings settings, Set<Long> revoked, long wallMs) {
        Settings next = SettingsWriter.withAccess(
                settings,
                access -> access.getTokensBuilderList().stream()
                        .filter(TokenHash.Builder::getKept)
                        .forEach(token -> token.clearKept()
                                .setSureIn(settings.getGeneration())
                                .setKeptWallMs(Math.max(wallMs, token.getKeptWallMs() + 1))));
        boolean forgotten = mayHaveForgotten(settings, revoked);
        for (TokenHash token : Backend.accessOf(next).getTokensList()) {
            if (isDisowned(token, revoked, forgotten)) {
                String why = revoked.contains(BearerTokens.mark(token))
                        ? ", as the sites had it"
                        : ", as the sites have forgotten older revocations";
                AuditEntry entry = AuditEntries.of(wallMs, AuditEntries.NOBODY, "token revoke", token.getName() + why);
                next = AuditEntries.addedTo(TokenCalls.without(token, next), List.of(entry));
            }
        }
        return next;
    }

    private void look() {
        if (backend.settings().getGeneration() == 0) {
            return;
        }
        Set<Long> revoked = backend.tokensRevokedAtSites();
        boolean forgotten = mayHaveForgotten(backend.settings(), revoked);
        List<TokenHash> due = backend.access().getTokensList().stream()
                .filter(token -> token.getKept() || isDisowned(token, revoked, forgotten))
                .toList();
        if (due.isEmpty()) {
            releaseOnceReported();
            return;
        }
        SettingsWriter.update(backend, settings -> revised(settings, revoked, backend.wallMs()));
        due.stream()
                .filter(token -> !token.getKept())
                .forEach(token -> LOG.warn(
                        "The token '{}' was or may have been revoked, and is revoked now. If you have no other, run"
                                + " 'tiercast access grant' with a profile that lies in the folder from 'keys create'",
                        token.getName()));
    }

    private void releaseOnceReported() {
        List<TokenHash> tokens = backend.access().getTokensList();
        List<TokenHash> due = released(tokens, backend.settings());
        looksSinceReports = !due.equals(tokens) && due.equals(toRelease) ? looksSinceReports + 1 : 0;
        toRelease = due;
        if (looksSinceReports >= LOOKS_BEFORE_RELEASE) {
            SettingsWriter.update(
                    backend,
                    settings -> released(Backend.accessOf(settings).getTokensList(), settings)
                                    .equals(due)
                            ? SettingsWriter.withAccess(
                                    settings, access -> access.clearTokens().addAllTokens(due))
                            : settings);
        }
    }

    /** A site that is given up keeps no token from working, but it may still know one as revoked. */
    static List<TokenHash> released(List<TokenHash> tokens, Settings settings) {
        long generation = settings.getGeneration();
        if (tokens.stream().allMatch(token -> token.getSureIn() >= generation) || !haveReported(settings)) {
            return tokens;
        }
        boolean sure = !SiteOrigins.anyUnheard(settings);
        return tokens.stream()
                .map(token -> token.toBuilder().clearAwaitsSites())
                .map(token -> (sure ? token.setSureIn(generation) : token).build())
                .toList();
    }

    /** Whether a site may yet say that this token was revoked. A recovery lets every token work meanwhile. */
    static boolean isInDoubt(String name, Settings settings) {
        return Backend.accessOf(settings).getTokensList().stream()
                .noneMatch(token -> token.getName().equals(name)
                        && (token.getKept() || token.getSureIn() >= settings.getGeneration()));
    }

    /** Sites that an operator has given up count as having reported, if any other has. */
    static boolean haveReported(Settings settings) {
        return SiteOrigins.inDoubt(settings).size() == 0
                && settings.getSiteOriginsList().stream()
                        .anyMatch(origin -> origin.getAwaitedIn() >= settings.getGeneration() && !origin.hasUnheard());
    }

    private static boolean isDisowned(TokenHash token, Set<Long> revoked, boolean forgotten) {
        return revoked.contains(BearerTokens.mark(token))
                || (token.getAwaitsSites() && (forgotten || wasKeptAgainAndRevoked(token, revoked)));
    }

    private static boolean wasKeptAgainAndRevoked(TokenHash token, Set<Long> revoked) {
        return token.getKeptWallMs() != 0
                && revoked.stream()
                        .filter(keptMs -> keptMs > token.getKeptWallMs() && keptMs < LATEST_WALL_MS)
                        .map(keptMs -> BearerTokens.mark(
                                token.toBuilder().setKeptWallMs(keptMs).build()))
                        .anyMatch(revoked::contains);
    }

    /** A site can make up a full list, but not the lost controllers' seal on how many marks they had sent it. */
    private static boolean mayHaveForgotten(Settings settings, Set<Long> revoked) {
        return settings.getLostTokenMarks() >= RevokedTokens.MOST_KEPT
                && RevokedTokens.mayBeIncomplete(Sets.union(revoked, Set.copyOf(settings.getRevokedTokensList())));
    }
}
