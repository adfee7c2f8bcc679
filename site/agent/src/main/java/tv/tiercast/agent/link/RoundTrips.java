package tv.tiercast.agent.link;

/** How long a controller takes to answer, and how much that varies, estimated as TCP does (RFC 6298). */
final class RoundTrips {
    /** Three of a lane's ticks. */
    private static final long LEAST_SLACK_MS = 30;

    /** One stall, of either end, should not make every answer of the next seconds seem prompt. */
    private static final long LONGEST_STEP_MS = 200;

    private long newestMs;
    private double usualMs = -1;
    private double spreadMs;

    void add(long ms) {
        newestMs = ms;
        if (usualMs < 0) {
            usualMs = Math.min(ms, LONGEST_STEP_MS);
        }
        double errorMs = Math.min(LONGEST_STEP_MS, ms - usualMs);
        spreadMs += (Math.abs(errorMs) - spreadMs) / 4;
        usualMs += errorMs / 8;
    }

    /** With the time that it spent in either side's queues. */
    long newestMs() {
        return newestMs;
    }

    long usualMs() {
        return Math.max(0, (long) usualMs);
    }

    /** An answer that takes longer is late. The limit rises behind a slow controller, so that fewer are. */
    long lateMs() {
        return usualMs() + Math.max(LEAST_SLACK_MS, (long) (4 * spreadMs));
    }
}
