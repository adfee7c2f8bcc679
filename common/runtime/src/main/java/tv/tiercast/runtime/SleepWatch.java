package tv.tiercast.runtime;

/**
 * Notices that the machine has slept, from the wall clock having run on while the monotonic one stood still. A wall clock
 * that is set forward looks the same, so act on it only in ways that are safe. Ask at least once a second, on one loop.
 */
public final class SleepWatch {
    private static final long LEAST_SLEEP_MS = 200;

    private final Platform platform;
    private final Loop loop;
    private long wallAheadMs;
    private long wokeMs = Long.MIN_VALUE;

    public SleepWatch(Platform platform, Loop loop) {
        this.platform = platform;
        this.loop = loop;
        this.wallAheadMs = platform.wallMs() - loop.nowMs();
    }

    /** Whether it has slept since either method was last called. */
    public boolean hasJustWoken() {
        long nowMs = loop.nowMs();
        long aheadMs = platform.wallMs() - nowMs;
        // Read again, or a stall between the two readings would look like a sleep.
        boolean woken = aheadMs - (loop.nowMs() - nowMs) - wallAheadMs > LEAST_SLEEP_MS;
        wallAheadMs = aheadMs;
        wokeMs = woken ? nowMs : wokeMs;
        return woken;
    }

    /** Whether it has slept within so much of its waking time. */
    public boolean hasSleptWithin(long ms) {
        return hasJustWoken() || wokeMs >= loop.nowMs() - ms;
    }
}
