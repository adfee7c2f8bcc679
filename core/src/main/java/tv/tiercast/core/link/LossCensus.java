package tv.tiercast.core.link;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.function.IntConsumer;

/** How many viewers of a site, and of each of its channels, report loss at one moment. */
public final class LossCensus {
    /** Fewer than this may well be a coincidence. */
    public static final int MIN_LOSSY = 3;

    private static final long VIEWER = 1;
    private static final long LOSSY = 1L << 32;

    // Each count has the viewers in its low half, and the lossy ones in its high half.
    private final Int2LongOpenHashMap byChannel = new Int2LongOpenHashMap(0);
    private long site;

    void clear() {
        byChannel.clear();
        site = 0;
    }

    void count(int channel, boolean lossy) {
        long one = lossy ? VIEWER + LOSSY : VIEWER;
        byChannel.addTo(channel, one);
        site += one;
    }

    boolean isSharedBySite() {
        return isShared(site);
    }

    void forEachSharing(IntConsumer channels) {
        byChannel.int2LongEntrySet().fastForEach(count -> {
            if (isShared(count.getLongValue())) {
                channels.accept(count.getIntKey());
            }
        });
    }

    private static boolean isShared(long count) {
        return isShared(count / LOSSY, count % LOSSY);
    }

    /** Whether a loss that so many of the viewers have is shared. */
    static boolean isShared(long lossy, long viewers) {
        return lossy >= MIN_LOSSY && 4 * lossy >= 3 * viewers;
    }
}
