package tv.tiercast.agent.viewer;

import org.jspecify.annotations.Nullable;

/**
 * A viewer's last two tickets. If two players keep showing one each, the one that gives more counts, or the viewer's
 * priority would change at every report. Which of them came later, no agent can know. Times are the site's running time.
 */
final class TicketRivalry {
    /** A ticket that has not been shown for this long is out of use. */
    private static final long IN_USE_MS = 10_000;

    /** Going back once may be a change of mind. */
    private static final int RIVAL_RETURNS = 2;

    private final Credential earlier;
    private final Credential later;
    private int returns;
    private long changedMs;

    private TicketRivalry(Credential earlier, Credential later, long nowMs) {
        this.earlier = earlier;
        this.later = later;
        this.changedMs = nowMs;
    }

    /** What holds once the viewer has gone from one ticket to another. */
    static TicketRivalry after(@Nullable TicketRivalry last, Credential from, Credential to, long nowMs) {
        if (last == null
                || nowMs - last.changedMs >= IN_USE_MS
                || !(to.equals(last.earlier) || to.equals(last.later))) {
            return new TicketRivalry(from, to, nowMs);
        }
        last.returns = Math.min(RIVAL_RETURNS, last.returns + 1);
        last.changedMs = nowMs;
        return last;
    }

    /** The ticket that counts whichever was shown last; null unless both are in use. */
    @Nullable
    Credential winner(Keyring keyring, long nowMs) {
        if (returns < RIVAL_RETURNS || nowMs - changedMs >= IN_USE_MS) {
            return null;
        }
        boolean earlierIsHigher =
                earlier.priority().getNumber() < later.priority().getNumber();
        return keyring.expired(later) || (earlierIsHigher && !keyring.expired(earlier)) ? earlier : later;
    }
}
