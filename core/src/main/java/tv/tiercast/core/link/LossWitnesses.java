package tv.tiercast.core.link;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** When each viewer that reports no loss last measured. Only one that measured since can show that a loss is not shared. */
final class LossWitnesses {
    private static final int AGE_BITS = 16;
    private static final int SLOT_BITS = 24;

    // Each has a channel, an age, and its own place in the list, which keeps the entries distinct.
    private final LongArrayList entries = new LongArrayList(0);
    private boolean sorted;

    void clear() {
        entries.clear();
    }

    void add(int channel, long ageMs) {
        entries.add(key(channel, ageMs) | entries.size());
        sorted = false;
    }

    /** How many of the channel's have a report that is no older than this. */
    int since(int channel, long ageMs) {
        if (!sorted) {
            entries.unstableSort(null);
            sorted = true;
        }
        return before(key(channel, ageMs + 1)) - before(key(channel, 0));
    }

    private int before(long key) {
        int at = LongArrays.binarySearch(entries.elements(), 0, entries.size(), key);
        return at < 0 ? -at - 1 : at;
    }

    private static long key(int channel, long ageMs) {
        return ((long) channel << AGE_BITS | Math.max(0, ageMs)) << SLOT_BITS;
    }
}
