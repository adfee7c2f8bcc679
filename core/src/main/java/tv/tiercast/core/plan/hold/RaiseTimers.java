package tv.tiercast.core.plan.hold;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * When each channel's passed-over viewers of one rank are due to be raised, at a site whose audience is restless. Room that
 * comes free there is mostly taken back within seconds, so it is given out only if it lasts.
 */
final class RaiseTimers {
    private static final long EARLY_HOLD_MS = 7_000;
    private static final long LATE_HOLD_MS = 10_000;

    /** Timers this close to their end go with one that has ended, which spares records. */
    private static final long TOGETHER_MS = 1_000;

    /** Whoever is still passed over after its turn, as for a higher priority's sake, gets another so soon. */
    private static final long RETRY_MS = 500;

    private final long holdMs;
    private Int2LongOpenHashMap dueMs = new Int2LongOpenHashMap(0);
    private long nextDueMs = Long.MAX_VALUE;

    RaiseTimers(int rank) {
        holdMs = rank < UplinkDamper.FIRST_LATE_RANK ? EARLY_HOLD_MS : LATE_HOLD_MS;
    }

    /** Runs the timers of these channels and stops all others. {@code fired} says that those due have had their turn. */
    void run(IntList passedOver, boolean fired, long nowMs) {
        Int2LongOpenHashMap running = new Int2LongOpenHashMap(passedOver.size());
        nextDueMs = Long.MAX_VALUE;
        for (int channel : passedOver) {
            long atMs = fired && isDue(channel, nowMs) ? nowMs + RETRY_MS : dueMs.getOrDefault(channel, nowMs + holdMs);
            running.put(channel, atMs);
            nextDueMs = Math.min(nextDueMs, atMs);
        }
        dueMs = running;
    }

    boolean isDue(int channel, long nowMs) {
        return dueMs.getOrDefault(channel, Long.MAX_VALUE) <= nowMs + TOGETHER_MS;
    }

    long nextDueMs() {
        return nextDueMs;
    }
}
