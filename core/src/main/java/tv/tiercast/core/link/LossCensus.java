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

    /** Whether three in four viewers of the channel, or of the whole site, lose packets. */
    boolean isShared(int channel) {
        return isShared(site) || isShared(byChannel.get(channel));
    }

    /** Whether it would be, if all but so many viewers of the channel, and of the site, lost packets. */
    boolean mayBeShared(int channel, int cleanOfChannel, int cleanOfSite) {
        return isShared(allLossyBut(site, cleanOfSite))
                || isShared(allLossyBut(byChannel.get(channel), cleanOfChannel));
    }

    private static long allLossyBut(long count, int clean) {
        long viewers = count % LOSSY;
        return viewers + (viewers - clean) * LOSSY;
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
        long lossy = count / LOSSY;
        return lossy >= MIN_LOSSY && 4 * lossy >= 3 * (count % LOSSY);
    }
}
