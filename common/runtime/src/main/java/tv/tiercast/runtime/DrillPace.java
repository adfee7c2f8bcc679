package tv.tiercast.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How often a node rehearses a cut. It may run for weeks before its first storm, and the JIT compiler meanwhile throws away
 * code that the daily work does not use. The first rounds follow each other closely, to get the code compiled at all.
 */
public final class DrillPace {
    /** A smaller machine needs its cores for serving, and takes the slow pace from the start. */
    private static final int LEAST_CORES_TO_HURRY = 4;

    /** A pause is this many times as long as the rehearsal before it, which bounds their share of a core. */
    private static final int FIRST_REST = 2;

    private static final int LATER_REST = 100;
    public static final long LEAST_FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(5);
    public static final long LEAST_LATER_PAUSE_NANOS = MILLISECONDS.toNanos(250);
    private static final long LONGEST_PAUSE_NANOS = MILLISECONDS.toNanos(5000);

    private int firstRoundsLeft;

    public DrillPace(int firstRounds, int cores) {
        firstRoundsLeft = cores < LEAST_CORES_TO_HURRY ? 0 : firstRounds;
    }

    public boolean isHurrying() {
        return firstRoundsLeft > 0;
    }

    /** Counts a round, and returns the pause before the next. */
    public long pauseNanosAfter(long tookNanos) {
        firstRoundsLeft = Math.max(0, firstRoundsLeft - 1);
        return Math.min(
                LONGEST_PAUSE_NANOS,
                isHurrying()
                        ? Math.max(LEAST_FIRST_PAUSE_NANOS, FIRST_REST * tookNanos)
                        : Math.max(LEAST_LATER_PAUSE_NANOS, LATER_REST * tookNanos));
    }
}
