package tv.tiercast.api.service;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import tv.tiercast.api.model.Access;
import tv.tiercast.api.model.Role;
import tv.tiercast.api.model.Token;
import tv.tiercast.api.model.TokenHash;
import tv.tiercast.api.model.TokenList;
import tv.tiercast.api.model.TokenName;
import tv.tiercast.api.wire.BearerTokens;
import tv.tiercast.api.wire.JsonWriter;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Member;
import tv.tiercast.runtime.BadInputException;

/** Who may call the API. */
public final class TokenCalls {
    private static final int MAX_TOKENS = 200;
    private static final Duration LOOK_EVERY = Duration.ofMillis(20);
    /** A tenth more than a lease, for a clock that is being slewed. */
    private static final Duration LEASES_END = Duration.ofMillis(TokenLease.LASTS_MS * 11 / 10);

    private final Backend backend;
    private final AuditLog audit;

    public TokenCalls(Backend backend, AuditLog audit) {
        this.backend = backend;
        this.audit = audit;
    }

    public TokenList tokens() {
        return list(backend.access());
    }

    public Token named(String name) {
        return tokens().getTokensList().stream()
                .filter(token -> token.getName().equals(name))
                .findFirst()
                .orElseThrow(ApiException::revokedToken);
    }

    public Token add(Token request, String who) {
        String name = request.getName();
        if (!name.matches("\\w[\\w.@-]{0,63}")) {
            throw new BadInputException(
                    "a token's 'name' is 1 to 64 letters, digits and, after the first, any of _ . @ -");
        }
        if (request.getRole() == Role.ROLE_UNSPECIFIED || request.getRole() == Role.UNRECOGNIZED) {
            throw new BadInputException(
                    "a token's 'role' is read_only, viewing_history, operator, poller or subscriber_system");
        }
        if (!request.getToken().isEmpty()) {
            throw new BadInputException("leave 'token' out: the cluster chooses it");
        }
        String token = BearerTokens.generate();
        audit.change(
                who,
                "token add",
                name + " as " + JsonWriter.label(request.getRole()),
                settings -> with(BearerTokens.record(name, request.getRole(), token), settings));
        return request.toBuilder().setToken(token).build();
    }

    /** It answers once every controller has heard, or can no longer have a {@link TokenLease}. */
    public TokenList revoke(TokenName request, String who) {
        String name = request.getName();
        Settings after = audit.change(who, "token revoke", name, settings -> {
            TokenHash token = Backend.accessOf(settings).getTokensList().stream()
                    .filter(known -> known.getName().equals(name))
                    .findFirst()
                    .orElseThrow(() -> ApiException.notFound("there is no token named '" + name + "'"));
            Settings next = without(token, settings);
            if (Backend.accessOf(next).getTokensList().stream().noneMatch(known -> known.getRole() == Role.OPERATOR)) {
                throw ApiException.conflict("'" + name + "' is the last operator token; make another first");
            }
            return next;
        });
        Stopwatch waited = Stopwatch.createStarted();
        List<Integer> unheard = controllersAt(after.getRevision());
        while (!unheard.isEmpty() && waited.elapsed().compareTo(LEASES_END) < 0) {
            Uninterruptibles.sleepUninterruptibly(LOOK_EVERY);
            unheard = controllersAt(after.getRevision());
        }
        return list(Backend.accessOf(after)).toBuilder().addAllUnheard(unheard).build();
    }

    /** Those that are not known to have settings later than this revision. */
    private List<Integer> controllersAt(long revision) {
        Map<Integer, NodeVitals> vitals = backend.operator().vitals();
        Directory directory = backend.directory();
        return directory.members().stream()
                .map(Member::id)
                .filter(id -> !directory.gone().contains(id)
                        && vitals.getOrDefault(id, NodeVitals.getDefaultInstance())
                                        .getSettingsRevision()
                                <= revision)
                .toList();
    }

    static Settings with(TokenHash token, Settings settings) {
        return SettingsWriter.withAccess(settings, access -> {
            if (access.getTokensList().stream()
                    .anyMatch(known -> known.getName().equals(token.getName()))) {
                throw ApiException.conflict("there is already a token named '" + token.getName() + "'");
            }
            if (access.getTokensCount() >= MAX_TOKENS) {
                throw ApiException.conflict("there are already " + MAX_TOKENS + " tokens; revoke one first");
            }
            access.addTokens(token.toBuilder().setSureIn(settings.getGeneration()));
        });
    }

    static Settings without(TokenHash token, Settings settings) {
        // A backup from before it was kept has it under its first mark.
        Settings marked = SettingsEdits.withRevokedToken(
                settings, BearerTokens.mark(token.toBuilder().clearKeptWallMs().build()));
        if (token.getKeptWallMs() != 0) {
            // One from an earlier keeping needs the time to work this mark out, so that goes along as if it were a
            // mark.
            marked = SettingsEdits.withRevokedToken(marked, token.getKeptWallMs());
            marked = SettingsEdits.withRevokedToken(marked, BearerTokens.mark(token));
        }
        return SettingsWriter.withAccess(marked, access -> {
            List<TokenHash> others = access.getTokensList().stream()
                    .filter(known -> !known.equals(token))
                    .toList();
            access.clearTokens().addAllTokens(others);
        });
    }

    private static TokenList list(Access access) {
        TokenList.Builder list = TokenList.newBuilder();
        access.getTokensList()
                .forEach(known ->
                        list.addTokensBuilder().setName(known.getName()).setRole(known.getRole()));
        return list.build();
    }
}
