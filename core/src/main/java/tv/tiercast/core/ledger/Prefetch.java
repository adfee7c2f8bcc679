package tv.tiercast.core.ledger;

/**
 * Reads one value from each cache line of an array. In order, a site's tables arrive from memory several times faster than
 * when lists and hashes lead to their lines one by one. The caller keeps the sum, or the compiler would drop the reads.
 */
final class Prefetch {
    private static final int LINE_BYTES = 64;

    private Prefetch() {}

    static int of(int[] values) {
        int sum = 0;
        for (int i = 0; i < values.length; i += LINE_BYTES / Integer.BYTES) {
            sum += values[i];
        }
        return sum;
    }

    static int of(long[] values) {
        int sum = 0;
        for (int i = 0; i < values.length; i += LINE_BYTES / Long.BYTES) {
            sum += (int) values[i];
        }
        return sum;
    }
}
