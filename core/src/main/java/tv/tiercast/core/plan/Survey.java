package tv.tiercast.core.plan;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * The standing of each of a site's channels, with their sums. A site keeps it from record to record while its budget
 * binds, so that a request there costs two channels' work and not the site's.
 */
final class Survey {
    private final Int2ObjectLinkedOpenHashMap<Standing> standings;
    private final long[] keptKbps = new long[Levels.COUNT];
    private final long[] needKbps = new long[Levels.COUNT];
    private final long[] claimKbps = new long[Levels.COUNT];
    private final long[] penalty = new long[Levels.COUNT];
    private final double[] price = new double[Levels.COUNT];
    private final int[] channelsByShortLevel = new int[Levels.COUNT + 1];

    /** The sums are first made when one is asked for, which after a cut is when most channels have changed again. */
    private boolean summed;

    Survey(int expectedChannels) {
        standings = new Int2ObjectLinkedOpenHashMap<>(expectedChannels);
    }

    Collection<Standing> standings() {
        return standings.values();
    }

    @Nullable
    Standing get(int channel) {
        return standings.get(channel);
    }

    /** Replaces a channel's standing; null when nobody watches it. */
    void put(int channel, @Nullable Standing standing) {
        Standing before = standing == null ? standings.remove(channel) : standings.put(channel, standing);
        count(before, -1);
        count(standing, 1);
    }

    long keptKbps(int level) {
        return sum(keptKbps, level);
    }

    long needKbps(int level) {
        return sum(needKbps, level);
    }

    /** What this level may not take: in each channel, the more of what it has there and what earlier levels need. */
    long claimKbps(int level) {
        return sum(claimKbps, level);
    }

    /** The gain per kbit/s that uplink fetched at this level when it was last offered to all; 0 if there was enough. */
    double price(int level) {
        return price[level];
    }

    void setPrice(int level, double gainPerKbps) {
        price[level] = gainPerKbps;
    }

    long penalty(int level) {
        return sum(penalty, level);
    }

    /** The first level at which more uplink would help some channel, or {@link Levels#COUNT}. */
    int shortLevel() {
        int level = 0;
        while (level < Levels.COUNT && channelsByShortLevel[level] == 0) {
            level++;
        }
        return level;
    }

    private long sum(long[] sums, int level) {
        if (!summed) {
            summed = true;
            standings.values().forEach(standing -> addToSums(standing, 1));
        }
        return sums[level];
    }

    private void count(@Nullable Standing standing, int sign) {
        if (standing != null) {
            channelsByShortLevel[standing.shortLevel()] += sign;
            if (summed) {
                addToSums(standing, sign);
            }
        }
    }

    private void addToSums(Standing standing, int sign) {
        int earlierNeed = 0;
        for (int level = 0; level < Levels.COUNT; level++) {
            int kept = standing.keptKbps(level);
            int need = standing.needKbps(level);
            keptKbps[level] += (long) sign * kept;
            needKbps[level] += (long) sign * need;
            claimKbps[level] += (long) sign * Math.max(kept, earlierNeed);
            penalty[level] += sign * standing.penalty(level);
            earlierNeed = need;
        }
    }
}
