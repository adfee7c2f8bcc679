package tv.tiercast.agent.link;

import static tv.tiercast.agent.link.ControllerEchoes.LONGEST_GAP_MS;
import static tv.tiercast.agent.link.ControllerEchoes.NEVER;

import tv.tiercast.protocol.SiteProtocol;

/**
 * Whether what a lane sends to one controller waits in a long queue. All that mends a loss then makes things worse: copies, more
 * questions, new links. The controllers' own messages wait in that queue too, so it would never end. See journal/a-swamped-controller.md.
 */
final class Queueing {
    /** A round trip that is this much over twice the shortest has been spent in a queue. */
    private static final long QUEUED_MS = 250;

    /** One that is this much over the shortest shows that a queue has begun. */
    private static final long BEGUN_MS = 20;

    /** A path that has become longer for good is taken for that after one or two of these. */
    private static final long SHORTEST_KEPT_MS = 60_000;

    /** A controller that has said nothing for so long may be out of reach, and not behind. */
    private static final long FORGET_MS = 10_000;

    /** Time for TCP to repeat a lost segment in that queue, each way. */
    private static final int GRACE_ROUND_TRIPS = 4;

    private long shortestMs = NEVER;
    private long formerShortestMs = NEVER;
    private long shortestSinceMs;
    private long newestMs;
    private long lateAnswerMs = -NEVER;
    private long lateMs;

    // A round is the answer to what was sent after the last round had ended, so one stall of either end makes only one.
    private int lateRounds;
    private long roundEndedMs;

    void onAnswer(long sentMs, long roundTripMs, long nowMs) {
        if (nowMs - shortestSinceMs > SHORTEST_KEPT_MS) {
            formerShortestMs = shortestMs;
            shortestMs = NEVER;
            shortestSinceMs = nowMs;
        }
        shortestMs = Math.min(shortestMs, roundTripMs);
        newestMs = roundTripMs;
        if (roundTripMs <= 2 * Math.min(shortestMs, formerShortestMs) + QUEUED_MS) {
            lateRounds = 0;
            return;
        }
        lateAnswerMs = nowMs;
        lateMs = roundTripMs;
        if (lateRounds == 0 || sentMs >= roundEndedMs) {
            lateRounds++;
            roundEndedMs = nowMs;
        }
    }

    /** Whether the newest answer has waited at all, which is reason enough to ask another controller. */
    boolean hasQueue() {
        return newestMs > Math.min(shortestMs, formerShortestMs) + BEGUN_MS;
    }

    /** Whether answers have been late for two round trips on end, and still are. */
    boolean isSwamped(long nowMs) {
        return lateRounds > 1 && isBehind(nowMs);
    }

    /** Whether the newest answer was late. */
    boolean isBehind(long nowMs) {
        return lateRounds > 0 && nowMs - lateAnswerMs < FORGET_MS;
    }

    /** How much of a link's silence can be put down to the queue. One that stays silent while datagrams are answered is dead. */
    long graceMs(long nowMs) {
        return nowMs - lateAnswerMs < FORGET_MS ? GRACE_ROUND_TRIPS * lateMs : 0;
    }

    /** The least gap between two questions. There is none while an answer can still bring a lease, for which a cut may wait. */
    long questionGapMs(long nowMs) {
        return isSwamped(nowMs) && newestMs >= SiteProtocol.LEASE_MS ? Math.min(LONGEST_GAP_MS, newestMs * 3 / 2) : 0;
    }
}
