package tv.tiercast.controller.shard;

/** The longest of the times that were added over the last one to two seconds. */
final class RecentLongest {
    private static final long SPAN_MS = 1_000;

    private long span;
    private long longestMs;
    private long longestBeforeMs;

    void add(long tookMs, long nowMs) {
        turnTo(nowMs);
        longestMs = Math.max(longestMs, tookMs);
    }

    long longestMs(long nowMs) {
        turnTo(nowMs);
        return Math.max(longestMs, longestBeforeMs);
    }

    private void turnTo(long nowMs) {
        long now = Math.floorDiv(nowMs, SPAN_MS);
        if (now != span) {
            longestBeforeMs = now == span + 1 ? longestMs : 0;
            longestMs = 0;
            span = now;
        }
    }
}
