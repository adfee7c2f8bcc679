package tv.tiercast.agent.viewer;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.viewer.Redirect;
import tv.tiercast.protocol.viewer.ToViewer;

/** Tells viewers of their assignments, and again at growing intervals until they confirm. */
final class Announcer {
    private static final long FIRST_REPEAT_MS = 50;
    private static final int LONGEST_DOUBLING = 6;
    private static final int DOUBLINGS_BEHIND = 3;

    /** A viewer whose session has ended may be gone for good. It is still told whenever it speaks. */
    private static final int TELLINGS_OF_AN_END = 3;

    /** About 2 ms, and all of a usual site. The lane then turns to its other sites. */
    static final int TELLINGS_PER_TURN = 512;

    private final List<Session> unconfirmed = new ArrayList<>();
    private final Runnable wake;
    private long dueMs = Long.MAX_VALUE;
    private @Nullable Redirect summons;
    private long behindMs;

    // A pass over the list: where it goes on, and how many of those before that stay, closed up at the front.
    private int next;
    private int kept;

    Announcer(Runnable wake) {
        this.wake = wake;
    }

    /** As the site's new owner: whatever is sent to a viewer that is away also calls it here. */
    void summonWith(@Nullable Redirect toUs) {
        summons = toUs;
    }

    /** The viewer must hear of its present assignment. {@link #tell} sends it, unless a reply carries it first. */
    void owe(Session session) {
        session.tellings = 0;
        boolean oursToTell = !session.away || summons != null;
        if (oursToTell && session.endpoint() != null && session.heldNumber < session.number) {
            dueMs = 0;
            if (!session.awaitingConfirm) {
                session.awaitingConfirm = true;
                unconfirmed.add(session);
            }
        }
    }

    /** Confirmations may be waiting in the lane's socket, and a repeat would only draw another. */
    void onBehind(long nowMs) {
        behindMs = nowMs;
    }

    /** Sends a message with the present assignment on it. */
    void send(Session session, Endpoint to, ToViewer.Builder message, long nowMs) {
        if (session.number != 0) {
            message.setAssignment(session.assignment());
        }
        if (session.away && summons != null) {
            message.setRedirect(summons);
        }
        to.send(message.build());
        if (to.equals(session.endpoint())) {
            session.toldMs = nowMs;
            session.tellings++;
        }
    }

    /** Sends what is due, or one turn's worth of it. The site is then woken for the rest. */
    void tell(long nowMs) {
        if (next == 0) {
            if (nowMs < dueMs) {
                return;
            }
            dueMs = Long.MAX_VALUE;
        }
        for (int sent = 0; next < unconfirmed.size(); next++) {
            if (sent == TELLINGS_PER_TURN) {
                wake.run();
                return;
            }
            Session session = unconfirmed.get(next);
            Endpoint to = session.endpoint();
            if (to == null
                    || session.heldNumber >= session.number
                    || (!session.isMember() && session.tellings >= TELLINGS_OF_AN_END)) {
                session.awaitingConfirm = false;
                continue;
            }
            if (nowMs >= dueMs(session)) {
                send(session, to, ToViewer.newBuilder(), nowMs);
                sent++;
            }
            dueMs = Math.min(dueMs, dueMs(session));
            unconfirmed.set(kept++, session);
        }
        keepOnly(kept);
    }

    /** For a site that another agent now speaks for. */
    void clear() {
        summons = null;
        unconfirmed.forEach(session -> session.awaitingConfirm = false);
        keepOnly(0);
    }

    private void keepOnly(int count) {
        unconfirmed.subList(count, unconfirmed.size()).clear();
        next = 0;
        kept = 0;
    }

    private long dueMs(Session session) {
        if (session.tellings > 0 && behindMs > session.toldMs) {
            return session.toldMs
                    + (FIRST_REPEAT_MS << Math.min(session.tellings + DOUBLINGS_BEHIND, LONGEST_DOUBLING));
        }
        return session.tellings == 0
                ? 0
                : session.toldMs + (FIRST_REPEAT_MS << Math.min(session.tellings - 1, LONGEST_DOUBLING));
    }
}
