package tv.tiercast.agent.viewer;

import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.runtime.BurstSender;

/** Tells a site's viewers of its own fallback in one burst. The {@link AssignmentAnnouncer} sees to those that this misses. */
final class FallbackTelling {
    private final Sessions sessions;
    private final AssignmentAnnouncer announcer;
    private final BurstSender sender;
    private @Nullable SealedMoves unsaved;
    private @Nullable SealedMoves told;
    private long toldMs;

    FallbackTelling(Sessions sessions, AssignmentAnnouncer announcer, BurstSender sender) {
        this.sessions = sessions;
        this.announcer = announcer;
        this.sender = sender;
    }

    /** See {@link SealedMoves#SealedMoves}. */
    void prepare(Ledger fallen, Ledger delivered) {
        if (unsaved == null || !unsaved.areFor(fallen)) {
            unsaved = new SealedMoves(fallen, delivered, sessions);
        }
    }

    /** Sends what was prepared for this ledger, if anything, and returns it. */
    @Nullable
    SealedMoves onDelivered(Ledger ledger, long nowMs) {
        SealedMoves moves = unsaved;
        unsaved = moves != null && moves.areAheadOf(ledger) ? moves : null;
        if (moves == null || !moves.areFor(ledger) || announcer.leavesAnyoneOut()) {
            return null;
        }
        moves.send(sender);
        told = moves;
        toldMs = nowMs;
        return moves;
    }

    void advance(long nowMs) {
        if (told == null) {
            return;
        }
        if (!told.areSent()) {
            toldMs = nowMs;
            announcer.onBehind(nowMs);
        } else if (nowMs - toldMs >= AssignmentAnnouncer.FIRST_REPEAT_MS
                || (nowMs > toldMs && told.repeatToStragglers())) {
            told = null;
        }
    }
}
