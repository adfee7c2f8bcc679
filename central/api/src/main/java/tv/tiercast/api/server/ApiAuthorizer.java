package tv.tiercast.api.server;

import com.google.protobuf.ByteString;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.model.Access;
import tv.tiercast.api.model.TokenHash;
import tv.tiercast.api.service.ApiException;
import tv.tiercast.api.service.AuditLog;
import tv.tiercast.api.wire.BearerTokens;
import tv.tiercast.api.wire.Endpoint;
import tv.tiercast.api.wire.JsonWriter;

/** Decides who is calling, whether they may, and whether there is room for the call. */
final class ApiAuthorizer {
    private static final String BEARER = "Bearer ";

    /** The name of the server's own warm-up calls. No token can have it. */
    static final String WARM_UP = "(warm-up)";

    private final Supplier<Access> access;
    private final Runnable confirm;
    private final Consumer<TokenHash> lease;
    private final LongSupplier nowNanos;
    private final String warmUpToken = BearerTokens.generate();
    private final ByteString warmUpHash = BearerTokens.hash(warmUpToken);
    private final Map<Endpoint.Kind, Semaphore> room = new EnumMap<>(Endpoint.Kind.class);
    private final Map<Caller, Integer> callsThisSecond = new HashMap<>();
    private long second;

    private record Caller(String name, Endpoint.Kind kind) {}

    /**
     * @param confirm brings {@code access} up to date, or throws
     * @param lease does so if it is too old to vouch for this token
     */
    ApiAuthorizer(Supplier<Access> access, Runnable confirm, Consumer<TokenHash> lease, LongSupplier nowNanos) {
        this.access = access;
        this.confirm = confirm;
        this.lease = lease;
        this.nowNanos = nowNanos;
        for (Endpoint.Kind kind : Endpoint.Kind.values()) {
            room.put(kind, new Semaphore(kind.callsAtOnce));
        }
    }

    /** Known to this process alone, and good for dry-run declarations only. */
    String warmUpToken() {
        return warmUpToken;
    }

    /** Returns the name of the caller's token, or for an open call its address. */
    String admit(Endpoint.Kind kind, @Nullable String authorization, BooleanSupplier keyWillDo, String address) {
        String name = kind.needsToken() ? authorize(kind, authorization, keyWillDo) : address;
        if (count(new Caller(name, kind)) > kind.callsPerSecond) {
            throw new ApiException(429, "a caller may make " + kind.callsPerSecond + " such calls a second");
        }
        return name;
    }

    /** Runs an admitted call in one of its kind's places. The call must not wait for its caller. */
    <T> T run(Endpoint.Kind kind, Supplier<T> call) {
        Semaphore places = Objects.requireNonNull(room.get(kind));
        if (!places.tryAcquire()) {
            throw new ApiException(429, "a controller takes " + kind.callsAtOnce + " such calls at once");
        }
        try {
            return call.get();
        } finally {
            places.release();
        }
    }

    /** Returns the name of the token, if it may make such a call now. */
    String authorize(Endpoint.Kind kind, @Nullable String authorization, BooleanSupplier keyWillDo) {
        try {
            return authorize(kind, authorization);
        } catch (ApiException refusal) {
            if ((refusal.status() == 401 || refusal.status() == 403) && keyWillDo.getAsBoolean()) {
                return AuditLog.KEY_HOLDER;
            }
            throw refusal;
        }
    }

    private String authorize(Endpoint.Kind kind, @Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            throw new ApiException(401, "this call needs the header 'Authorization: Bearer TOKEN'");
        }
        // Comparing hashes tells a timing attacker nothing about a token.
        ByteString hash =
                BearerTokens.hash(authorization.substring(BEARER.length()).strip());
        if (kind == Endpoint.Kind.BUDGET && hash.equals(warmUpHash)) {
            return WARM_UP;
        }
        find(hash)
                .or(() -> {
                    confirm.run();
                    return find(hash);
                })
                .ifPresent(lease);
        TokenHash token = find(hash)
                .orElseThrow(() -> new ApiException(401, "the token is not one of this cluster's, or was revoked"));
        if (!kind.roles.contains(token.getRole())) {
            throw new ApiException(
                    403,
                    "the token '" + token.getName() + "' is "
                            + JsonWriter.label(token.getRole()).replace('_', '-')
                            + "; this call needs the role " + kind.rolesInWords());
        }
        return token.getName();
    }

    private Optional<TokenHash> find(ByteString hash) {
        return access.get().getTokensList().stream()
                .filter(token -> token.getSha256().equals(hash))
                .findFirst();
    }

    private synchronized int count(Caller caller) {
        long now = TimeUnit.NANOSECONDS.toSeconds(nowNanos.getAsLong());
        if (now != second) {
            second = now;
            callsThisSecond.clear();
        }
        return callsThisSecond.merge(caller, 1, Integer::sum);
    }
}
