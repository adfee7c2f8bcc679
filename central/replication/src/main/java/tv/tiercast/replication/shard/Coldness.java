package tv.tiercast.replication.shard;

/**
 * Grades how slow a leader a replica would be for having just started, from 0 for a warm one. The grades are coarse, so that
 * controllers which started together are equals, and a report of one seldom changes.
 */
final class Coldness {
    /** It has not served on its present state. */
    static final int LOADING = 4;
    /** It has been warming up for under 10 s, and would plan in code that is mostly not compiled. */
    static final int FRESH = 3;

    private static final long FRESH_MS = 10_000;

    private Coldness() {}

    static int of(boolean loading, boolean warmingUp, long ageMs) {
        if (loading) {
            return LOADING;
        }
        if (!warmingUp) {
            return 0;
        }
        return ageMs < FRESH_MS ? FRESH : ageMs < 2 * FRESH_MS ? 2 : 1;
    }
}
