package tv.tiercast.agent.viewer;

import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.runtime.BurstSender;

/** Tells a site's viewers of its own cut in one burst, and once more. The {@link AssignmentAnnouncer} sees to those that this misses. */
final class FallbackTelling {
    /** Confirmations may be slow, or lost in a full socket, so after this long all that have not confirmed are told again. */
    private static final long PATIENCE_MS = 30;

    private final Sessions sessions;
    private final AssignmentAnnouncer announcer;
    private final BurstSender sender;
    private long expected;
    private @Nullable SealedMoves told;
    private long toldMs;

    FallbackTelling(Sessions sessions, AssignmentAnnouncer announcer, BurstSender sender) {
        this.sessions = sessions;
        this.announcer = announcer;
        this.sender = sender;
    }

    /** Takes the version of a cut that the forwarder is saving, or 0. */
    void expect(long version) {
        expected = version;
    }

    /** Sends the moves of the expected cut if this ledger has it, and returns them. */
    @Nullable
    SealedMoves onDelivered(Ledger ledger, long nowMs) {
        long number = expected;
        if (number == 0 || ledger.version() < number) {
            return null;
        }
        expected = 0;
        if (announcer.leavesAnyoneOut()) {
            return null;
        }
        told = new SealedMoves(ledger, number, sessions, sender);
        toldMs = nowMs;
        return told;
    }

    long nextDueMs() {
        return told == null ? Long.MAX_VALUE : 0;
    }

    void advance(long nowMs) {
        if (told == null) {
            return;
        }
        toldMs = told.areSent() ? toldMs : nowMs;
        if (sender.awaitsMore()) {
            announcer.onBehind(nowMs);
            return;
        }
        boolean stragglers = nowMs > toldMs && told.haveOnlyStragglers();
        if (!stragglers) {
            announcer.onBehind(nowMs);
        }
        if (stragglers || nowMs - toldMs >= PATIENCE_MS) {
            told.repeat();
            told = null;
        }
    }
}
