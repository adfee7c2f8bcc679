package tv.tiercast.runtime;

import java.util.Arrays;

/** Lets each counter pass once, in any order, unless it is too far behind the newest. It is the ring of RFC 6479. */
final class ReplayWindow {
    private static final int WORDS = 8;

    /** One word of the ring is only partly behind the newest counter. */
    static final int SIZE = (WORDS - 1) * Long.SIZE;

    private final long[] seen = new long[WORDS];
    private long newest;

    /** Counters begin at 1. */
    boolean admits(long counter) {
        return counter > newest
                || (counter > Math.max(0, newest - SIZE) && (seen[wordOf(counter)] & 1L << counter) == 0);
    }

    /** Takes one that it admits, once that has proved genuine. Returns how many it skips; negative if it is not the newest. */
    long take(long counter) {
        long skipped = counter - newest - 1;
        if (counter - newest >= (long) WORDS * Long.SIZE) {
            Arrays.fill(seen, 0);
        } else {
            for (long word = newest / Long.SIZE + 1; word <= counter / Long.SIZE; word++) {
                seen[(int) (word % WORDS)] = 0;
            }
        }
        newest = Math.max(newest, counter);
        seen[wordOf(counter)] |= 1L << counter;
        return skipped;
    }

    private static int wordOf(long counter) {
        return (int) (counter / Long.SIZE % WORDS);
    }
}
