package tv.tiercast.core.plan.solve;

import tv.tiercast.core.ledger.Priorities;

/**
 * A plan's penalty is a vector of {@link #COUNT} numbers, compared in order: viewers parked for each priority, then
 * viewers left above their links, then squared shortfalls for each priority. A position in that vector is a level.
 */
public final class Levels {
    public static final int COUNT = 2 * Priorities.COUNT + 1;
    public static final int LAST_PARKING = Priorities.COUNT - 1;
    public static final int ABOVE_LINK = Priorities.COUNT;
    public static final int LAST = COUNT - 1;

    /** At {@link #ABOVE_LINK}, a viewer outweighs two to the power of this many of the next priority. */
    private static final int RANK_WEIGHT_BITS = 14;

    private Levels() {}

    public static int parking(int rank) {
        return rank;
    }

    public static int shortfall(int rank) {
        return ABOVE_LINK + 1 + rank;
    }

    /** Adds viewers that have none of their options, with the sum of their penalties on the slate. */
    static void addWithoutOption(long[] vector, int rank, boolean onLastResort, long viewers, long penalty) {
        if (onLastResort) {
            vector[ABOVE_LINK] += viewers << (RANK_WEIGHT_BITS * (Priorities.COUNT - 1 - rank));
        } else {
            vector[parking(rank)] += viewers;
        }
        vector[shortfall(rank)] += penalty;
    }

    /** The first level at which two vectors differ, or {@link #COUNT}. */
    static int firstDifference(long[] a, int aFrom, long[] b, int bFrom) {
        int level = 0;
        while (level < COUNT && a[aFrom + level] == b[bFrom + level]) {
            level++;
        }
        return level;
    }

    /** Negative if {@code a} is the better vector. */
    static int compare(long[] a, int aFrom, long[] b, int bFrom) {
        int level = firstDifference(a, aFrom, b, bFrom);
        return level == COUNT ? 0 : Long.compare(a[aFrom + level], b[bFrom + level]);
    }
}
