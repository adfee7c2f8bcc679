package tv.tiercast.agent.viewer;

import org.jspecify.annotations.Nullable;

/**
 * A better ticket than the one that a viewer showed last. Another of its players may still use it, so it counts until it
 * has gone unshown for a while. Which ticket came later, no agent can know. Times are the site's running time.
 */
final class TicketRivalry {
    /** Long enough for a player that reports every second to show its ticket again. */
    private static final long FIRST_WAIT_MS = 3_000;

    /** The least wait for a ticket that has come back before. */
    static final long IN_USE_MS = 10_000;

    /** A player that only waits for assignments calls every 25 s. A ticket that comes back later than this is a new start. */
    private static final long LONGEST_GAP_MS = 30_000;

    private final Credential better;
    private long shownMs;
    private long waitMs;
    private boolean hasReturned;

    private TicketRivalry(Credential better, long shownMs, long waitMs) {
        this.better = better;
        this.shownMs = shownMs;
        this.waitMs = waitMs;
    }

    /**
     * A viewer's step from one ticket to another.
     *
     * @param fromShownMs when it last showed the first
     * @param samePlayer both are known to come from one player
     */
    record Step(Credential from, Credential to, long fromShownMs, long nowMs, boolean samePlayer) {}

    /** What holds after a step. */
    static @Nullable TicketRivalry after(@Nullable TicketRivalry last, Step step, Keyring keyring) {
        if (last == null || step.nowMs - last.shownMs > LONGEST_GAP_MS || outranks(step.to, last.better, keyring)) {
            return outranks(step.from, step.to, keyring)
                    ? new TicketRivalry(step.from, step.fromShownMs, step.samePlayer ? 0 : FIRST_WAIT_MS)
                    : null;
        }
        if (!outranks(last.better, step.from, keyring)) {
            last.shownMs = step.fromShownMs;
        } else if (!outranks(last.better, step.to, keyring)) {
            last.hasReturned = true;
            last.waitMs = Math.max(last.waitMs, Math.max(IN_USE_MS, step.nowMs - last.shownMs + FIRST_WAIT_MS));
            last.shownMs = step.nowMs;
        }
        return last;
    }

    /** The ticket that counts in place of the one that was shown last; null if that one counts. */
    @Nullable
    Credential winnerOver(Credential shown, Keyring keyring, long nowMs) {
        return nowMs - shownMs < waitMs && outranks(better, shown, keyring) ? better : null;
    }

    /** A request is made under its own ticket, unless the better one has shown that it is still in use. */
    void onRequest() {
        waitMs = hasReturned ? waitMs : 0;
    }

    private static boolean outranks(Credential ticket, Credential other, Keyring keyring) {
        return !keyring.expired(ticket)
                && (keyring.expired(other)
                        || ticket.priority().getNumber() < other.priority().getNumber());
    }
}
