package tv.tiercast.controller.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Shares out a leader's time when planning is slow, as in cold code or on a crowded machine. With fixed turns a review would
 * fill each one, and a site would get one request settled for each round of its shard. See journal/longest-join.md.
 */
final class TurnPace {
    static final long TURN_NANOS = MILLISECONDS.toNanos(1);
    private static final long LONGEST_TURN_NANOS = MILLISECONDS.toNanos(8);
    /** A turn may last this share of the time for which requests have been left over. */
    private static final int BACKLOG_PER_TURN = 8;
    /** Upkeep that has gone first then waits this many times as long as it took. */
    private static final int UPKEEP_REST = 7;

    private static final long NEVER = Long.MAX_VALUE;

    private long behindSinceNanos = NEVER;
    private long upkeepAtNanos = Long.MIN_VALUE;

    /** Whether one site's upkeep goes ahead of the requests, so that a flood of them cannot starve it. */
    boolean upkeepGoesFirst(long nowNanos) {
        return nowNanos >= upkeepAtNanos;
    }

    void onUpkeepWentFirst(long startNanos, long endNanos) {
        upkeepAtNanos = endNanos + UPKEEP_REST * (endNanos - startNanos);
    }

    /** Longer turns make fewer entries, each of which costs every replica a frame and a sync. */
    long requestsTurnNanos(long nowNanos) {
        return isBehind()
                ? Math.max(TURN_NANOS, Math.min(LONGEST_TURN_NANOS, (nowNanos - behindSinceNanos) / BACKLOG_PER_TURN))
                : TURN_NANOS;
    }

    void onTurn(long startNanos, boolean requestsLeft) {
        behindSinceNanos = requestsLeft ? Math.min(behindSinceNanos, startNanos) : NEVER;
    }

    /** Whether the last turn left requests waiting. */
    boolean isBehind() {
        return behindSinceNanos != NEVER;
    }
}
