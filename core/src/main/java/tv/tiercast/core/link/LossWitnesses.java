package tv.tiercast.core.link;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.IntBinaryOperator;

/** How much each viewer of a site loses, and when it last measured. From that follows how much loss they share. */
final class LossWitnesses {
    private static final int WHOLE_SITE = 0;
    private static final int LEVEL_BITS = 5;
    private static final int AGE_BITS = 16;

    private static final int EVERY_LEVEL = LinkState.LOSS_LEVELS;

    // The counts know only these two ages.
    private static final long FRESH = 0;
    private static final long STALE = 1;

    // Each viewer is in both, for its channel and for the site. An entry's lowest bit is set, so that no key equals it.
    private final Long2IntOpenHashMap counts = new Long2IntOpenHashMap(0);
    private final LongArrayList entries = new LongArrayList(0);
    private boolean sorted;
    private long oldestAgeMs;

    void clear() {
        counts.clear();
        entries.clear();
        oldestAgeMs = 0;
    }

    void add(int channel, int lossLevel, long ageMs) {
        addAmong(channel, lossLevel, ageMs);
        addAmong(WHOLE_SITE, lossLevel, ageMs);
        oldestAgeMs = Math.max(oldestAgeMs, ageMs);
        sorted = false;
    }

    private void addAmong(int channel, int lossLevel, long ageMs) {
        long age = ageMs <= LinkFilter.WINDOW_MS ? FRESH : STALE;
        counts.addTo(key(channel, lossLevel, age), 1);
        counts.addTo(key(channel, EVERY_LEVEL, age), 1);
        entries.add(key(channel, lossLevel, ageMs) | 1);
    }

    /** The highest level of loss that enough fresh reports of the channel, or of the site, reach for it to be shared. */
    int sharedLevel(int channel) {
        return level(channel, (among, level) -> counts.get(key(among, level, FRESH)), true);
    }

    /** The same if each viewer's last report counts, fresh or not. */
    int recentLevel(int channel) {
        return level(channel, this::all, false);
    }

    /** The same if a viewer whose report is older than this may be losing anything. */
    int possibleLevel(int channel, long ageMs) {
        return ageMs >= oldestAgeMs
                ? recentLevel(channel)
                : level(channel, (among, level) -> since(among, level, ageMs), false);
    }

    /** {@code reporting} says how many viewers of a channel are known to be at a level. */
    private int level(int channel, IntBinaryOperator reporting, boolean freshOnly) {
        return Math.max(levelAmong(channel, reporting, freshOnly), levelAmong(WHOLE_SITE, reporting, freshOnly));
    }

    private int levelAmong(int channel, IntBinaryOperator reporting, boolean freshOnly) {
        int viewers = freshOnly ? counts.get(key(channel, EVERY_LEVEL, FRESH)) : all(channel, EVERY_LEVEL);
        int losingMore = viewers;
        for (int level = 0; level < LinkState.LOSS_LEVELS; level++) {
            losingMore -= reporting.applyAsInt(channel, level);
            if (!LossCensus.isShared(losingMore, viewers)) {
                return level;
            }
        }
        return LinkState.LOSS_LEVELS - 1;
    }

    private int all(int channel, int level) {
        return counts.get(key(channel, level, FRESH)) + counts.get(key(channel, level, STALE));
    }

    /** How many have a report of this level that is no older than this. */
    private int since(int channel, int level, long ageMs) {
        if (!sorted) {
            entries.unstableSort(null);
            sorted = true;
        }
        return before(key(channel, level, Math.max(0, ageMs) + 1)) - before(key(channel, level, 0));
    }

    private int before(long key) {
        return -LongArrays.binarySearch(entries.elements(), 0, entries.size(), key) - 1;
    }

    private static long key(int channel, int level, long ageMs) {
        return (((long) channel << LEVEL_BITS | level) << AGE_BITS | Math.max(0, ageMs)) << 1;
    }
}
