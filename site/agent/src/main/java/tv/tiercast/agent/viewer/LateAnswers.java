package tv.tiercast.agent.viewer;

import java.util.ArrayDeque;
import tv.tiercast.protocol.viewer.Answer;

/**
 * Repeats the final answers that were long in coming. A viewer that has heard "pending" retries only after as long as it
 * has waited, up to 8 s, so one lost datagram would cost it that much again.
 */
final class LateAnswers {
    /** After a shorter wait the viewer's own retry comes soon enough. */
    static final long LATE_MS = 2_000;

    private static final int REPEATS = 2;
    private static final long PAUSE_MS = 250;

    /** Sends an answer to its viewer. */
    interface Replier {
        void reply(Session session, Answer answer, long nowMs);
    }

    private record Repeat(Session session, Answer answer, long newestId, int left, long dueMs) {}

    private final ArrayDeque<Repeat> repeats = new ArrayDeque<>(0);
    private final Replier replier;

    LateAnswers(Replier replier) {
        this.replier = replier;
    }

    /** Takes an answer that has just been sent. */
    void add(Session session, Answer answer, long nowMs) {
        ViewerEndpoint to = session.endpoint();
        if (to != null && !to.isLossless() && repeats.size() < AgentRequestQueue.MAX_UNSETTLED) {
            repeats.add(new Repeat(session, answer, session.requests.newestId, REPEATS, nowMs + PAUSE_MS));
        }
    }

    boolean isIdle() {
        return repeats.isEmpty();
    }

    void advance(long nowMs) {
        while (!repeats.isEmpty() && repeats.element().dueMs <= nowMs) {
            Repeat due = repeats.remove();
            if (due.session.requests.newestId != due.newestId) {
                continue; // its viewer has moved on
            }
            replier.reply(due.session, due.answer, nowMs);
            if (due.left > 1) {
                repeats.add(new Repeat(due.session, due.answer, due.newestId, due.left - 1, nowMs + PAUSE_MS));
            }
        }
    }
}
