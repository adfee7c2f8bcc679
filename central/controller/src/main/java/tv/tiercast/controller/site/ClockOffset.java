package tv.tiercast.controller.site;

/** How far a site's clock is ahead of one of ours. Delay only ever makes it look slow, so the highest offset is the truest. */
final class ClockOffset {
    /** The site's clock is assumed to lose at most 1 ms in this many against ours, when either is slewed. */
    private static final long DRIFT_DIVISOR = 10;

    private final long patienceMs;
    private boolean known;
    private long offsetMs;
    private long offsetAtMs;
    private long behindSinceMs = Long.MAX_VALUE;

    /** A clock that stays further behind for {@code patienceMs} is believed. */
    ClockOffset(long patienceMs) {
        this.patienceMs = patienceMs;
    }

    void onSeen(long seenOffsetMs, long nowMs) {
        behindSinceMs = Math.min(behindSinceMs, nowMs);
        boolean behind = known && seenOffsetMs < offsetMs - Math.min(nowMs - offsetAtMs, patienceMs) / DRIFT_DIVISOR;
        if (!behind || nowMs - behindSinceMs > patienceMs) {
            known = true;
            offsetMs = seenOffsetMs;
            offsetAtMs = nowMs;
            behindSinceMs = Long.MAX_VALUE;
        }
    }

    long ms() {
        return offsetMs;
    }
}
