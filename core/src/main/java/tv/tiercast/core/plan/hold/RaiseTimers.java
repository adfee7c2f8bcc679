package tv.tiercast.core.plan.hold;

import java.util.Arrays;
import java.util.BitSet;

/**
 * When each channel's passed-over viewers of one rank are due to be raised, at a site whose audience is restless, or that
 * has {@link Surfers}. Room that comes free there is mostly taken back within seconds, so it is given out only if it lasts.
 */
final class RaiseTimers {
    private static final long EARLY_HOLD_MS = 7_000;
    private static final long LATE_HOLD_MS = 10_000;

    /** Timers this close to their end go with one that has ended, which spares records. */
    private static final long TOGETHER_MS = 1_000;

    /** Whoever is still passed over after its turn, as for a higher priority's sake, gets another so soon. */
    private static final long RETRY_MS = 500;

    private final long holdMs;
    private int[] channels = {};
    private long[] dueMs = {};
    private BitSet hadTurn = new BitSet(0);
    private long nextDueMs = Long.MAX_VALUE;

    RaiseTimers(int rank) {
        holdMs = rank < UplinkDamper.FIRST_LATE_RANK ? EARLY_HOLD_MS : LATE_HOLD_MS;
    }

    /**
     * Runs the timers of these channels and stops all others.
     *
     * @param passedOver by rising number; the array is kept
     * @param fired those that were due have had their turn
     * @param sinceMs from when those without a timer may have been passed over
     */
    void run(int[] passedOver, boolean fired, long sinceMs, long nowMs) {
        long[] runningMs = new long[passedOver.length];
        BitSet retried = new BitSet(0);
        nextDueMs = Long.MAX_VALUE;
        for (int i = 0, before = 0; i < passedOver.length; i++) {
            while (before < channels.length && channels[before] < passedOver[i]) {
                before++;
            }
            if (before == channels.length || channels[before] != passedOver[i]) {
                runningMs[i] = sinceMs + holdMs;
            } else {
                boolean turn = fired && isDueAt(before, nowMs);
                runningMs[i] = turn ? nowMs + RETRY_MS : dueMs[before];
                retried.set(i, turn || hadTurn.get(before));
            }
            nextDueMs = Math.min(nextDueMs, runningMs[i]);
        }
        channels = passedOver;
        dueMs = runningMs;
        hadTurn = retried;
    }

    boolean isDue(int channel, long nowMs) {
        int index = Arrays.binarySearch(channels, channel);
        return index >= 0 && isDueAt(index, nowMs);
    }

    /** Whether a turn has left the channel's viewers passed over, and the next has come. */
    boolean isOverdue(int channel, long nowMs) {
        int index = Arrays.binarySearch(channels, channel);
        return index >= 0 && hadTurn.get(index) && dueMs[index] <= nowMs;
    }

    private boolean isDueAt(int index, long nowMs) {
        return dueMs[index] <= nowMs + TOGETHER_MS;
    }

    long nextDueMs() {
        return nextDueMs;
    }
}
