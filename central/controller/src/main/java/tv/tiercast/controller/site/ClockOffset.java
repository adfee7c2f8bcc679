package tv.tiercast.controller.site;

/** How far a site's clock is ahead of one of ours. Delay only ever makes it look slow, so the highest offset is the truest. */
public final class ClockOffset {
    /** The site's clock is assumed to lose at most 1 ms in this many against ours, when either is slewed. */
    private static final long DRIFT_DIVISOR = 10;

    private static final long JITTER_MS = 250;

    private final long patienceMs;
    private boolean known;
    private long offsetMs;
    private long offsetAtMs;
    private long setBackMs;
    private long behindSinceMs = Long.MAX_VALUE;

    /** A clock that stays further behind for {@code patienceMs} is believed. */
    public ClockOffset(long patienceMs) {
        this.patienceMs = patienceMs;
    }

    public void onSeen(long seenOffsetMs, long nowMs) {
        behindSinceMs = Math.min(behindSinceMs, nowMs);
        boolean behind = known && seenOffsetMs < offsetMs - Math.min(nowMs - offsetAtMs, patienceMs) / DRIFT_DIVISOR;
        if (!behind || nowMs - behindSinceMs > patienceMs) {
            if (behind || (known && seenOffsetMs - offsetMs > JITTER_MS)) {
                setBackMs = Math.max(0, setBackMs + offsetMs - seenOffsetMs);
            }
            known = true;
            offsetMs = seenOffsetMs;
            offsetAtMs = nowMs;
            behindSinceMs = Long.MAX_VALUE;
        }
    }

    public long ms() {
        return offsetMs;
    }

    /** How far the offset has stepped back in all. A delay that sets in looks like a sleep, so a leap forward is taken off. */
    long setBackMs() {
        return setBackMs;
    }
}
