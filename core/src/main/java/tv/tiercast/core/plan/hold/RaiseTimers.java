package tv.tiercast.core.plan.hold;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * When each channel's passed-over viewers of each rank are due to be raised, at a site whose audience is restless. Room that
 * comes free there is mostly taken back within seconds, so it is given out only if it lasts.
 */
final class RaiseTimers {
    private static final long EARLY_HOLD_MS = 7_000;
    private static final long LATE_HOLD_MS = 10_000;

    /** Timers this close to their end go with one that has ended, which spares records. */
    private static final long TOGETHER_MS = 1_000;

    private Int2LongOpenHashMap dueMs = new Int2LongOpenHashMap(0);
    private long nextDueMs = Long.MAX_VALUE;

    static int key(int channel, int rank) {
        return channel << 2 | rank;
    }

    /** Runs the timers of these keys and stops all others. Those that have {@code fired} start again. */
    void run(IntList passedOver, boolean fired, long nowMs) {
        Int2LongOpenHashMap running = new Int2LongOpenHashMap(passedOver.size());
        nextDueMs = Long.MAX_VALUE;
        for (int key : passedOver) {
            long freshMs = nowMs + ((key & 3) < UplinkDamper.FIRST_LATE_RANK ? EARLY_HOLD_MS : LATE_HOLD_MS);
            long atMs = fired && isDue(key, nowMs) ? freshMs : dueMs.getOrDefault(key, freshMs);
            running.put(key, atMs);
            nextDueMs = Math.min(nextDueMs, atMs);
        }
        dueMs = running;
    }

    boolean isDue(int key, long nowMs) {
        return dueMs.getOrDefault(key, Long.MAX_VALUE) <= nowMs + TOGETHER_MS;
    }

    long nextDueMs() {
        return nextDueMs;
    }
}
