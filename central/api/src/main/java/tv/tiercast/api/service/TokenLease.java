package tv.tiercast.api.service;

import com.google.protobuf.ByteString;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import tv.tiercast.api.model.TokenHash;
import tv.tiercast.runtime.keys.Permit;

/**
 * A controller trusts its copy of the tokens only for a few seconds after a quorum has confirmed it, and a revocation
 * waits that long for a controller that it cannot reach. The tokens of the controller's own key folder need no lease, since
 * they are the way out of a lost quorum. That does not hold for a call that would outlast their revocation.
 */
public final class TokenLease {
    /** Longer than an election, so that a cut waits for no confirmation. */
    static final long LASTS_MS = 5_000;

    private static final long RENEW_MS = 1_500;
    private static final long PATIENCE_MS = 3_000;
    private static final String REMEDY =
            ", so it accepts only the tokens of its key folder. To add one, copy its profile there";
    private static final String NEEDS_KEY =
            ", so this call needs a key too. Give the command a profile that lies in the folder from 'keys create', or in"
                    + " that controller's key folder, on a machine whose clock is within " + Permit.LASTS.toMinutes()
                    + " minutes of the controller's";

    /** The steady clock stands still while a machine sleeps, and the time of day may be set back. */
    private record Moment(long steadyMs, long wallMs) {
        static Moment now() {
            return new Moment(TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), System.currentTimeMillis());
        }

        long ageMs() {
            Moment now = now();
            return Math.max(now.steadyMs - steadyMs, now.wallMs - wallMs);
        }
    }

    private final Backend backend;
    private final Supplier<Set<ByteString>> keyFolder;
    private volatile Moment confirmed = new Moment(0, 0);

    /** @param keyFolder the hashes of its tokens */
    public TokenLease(Backend backend, Supplier<Set<ByteString>> keyFolder) {
        this.backend = backend;
        this.keyFolder = keyFolder;
    }

    /** A renewal costs a commit, so a cluster that has only its key folders' tokens makes none. */
    @SuppressWarnings("FutureReturnValueIgnored") // a renewal that fails is tried again
    public void keepRenewing(ScheduledExecutorService timer) {
        Runnable renewIfNeeded = () -> {
            if (!backend.access().getTokensList().stream().allMatch(this::isVouchedFor)) {
                renew();
            }
        };
        timer.scheduleWithFixedDelay(() -> SettingsWriter.tryTo(renewIfNeeded), 0, RENEW_MS, TimeUnit.MILLISECONDS);
    }

    /** Throws if the token may have been revoked without this controller's knowing. It may bring news of that, so look the token up again. */
    public void require(TokenHash token) {
        if (isVouchedFor(token)) {
            return;
        }
        if (confirmed.ageMs() >= LASTS_MS
                && !Backend.await(renew().completeOnTimeout(false, PATIENCE_MS, TimeUnit.MILLISECONDS))) {
            throw noQuorum(REMEDY);
        }
        if (token.getAwaitsSites()) {
            throw unreported(REMEDY);
        }
    }

    /** Brings the tokens up to date, or throws, whoever calls. */
    public void requireQuorum() {
        if (!backend.confirm(PATIENCE_MS)) {
            throw noQuorum(NEEDS_KEY);
        }
    }

    /** Throws if a site that has not reported may know the token of this name as revoked, even if the key folder has it. */
    public void requireReported(String name) {
        if (backend.isRecovering() || RestoredTokens.isInDoubt(name, backend.settings())) {
            throw unreported(NEEDS_KEY + ". A token that is granted now needs none");
        }
    }

    private ApiException noQuorum(String remedy) {
        return ApiException.unanswerable(
                "controller " + backend.id() + " has no quorum to confirm the tokens" + remedy);
    }

    private ApiException unreported(String remedy) {
        return new ApiException(
                401,
                "controller " + backend.id()
                        + " was restored or recovered, and not every site has said which tokens were revoked" + remedy);
    }

    private boolean isVouchedFor(TokenHash token) {
        return keyFolder.get().contains(token.getSha256());
    }

    private CompletableFuture<Boolean> renew() {
        Moment asked = Moment.now();
        return backend.cluster().confirm().thenApply(done -> {
            if (done) {
                confirmed = asked;
            }
            return done;
        });
    }
}
