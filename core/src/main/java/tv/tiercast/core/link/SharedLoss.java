package tv.tiercast.core.link;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.protocol.vitals.LossSpell;

/**
 * Remembers when most viewers of a site, or of a channel, were short of packets together, however badly. It moves nobody:
 * it is for the alarm, and for {@code why}, which is asked long after the viewers were lowered and the loss has ended.
 */
public final class SharedLoss {
    /** Longer than the longest hold-down after a failed try. */
    public static final long KEPT_MS = 900_000;

    private static final int WHOLE_SITE = 0;
    private static final int MOST_SPELLS = 16;
    /** A cut lowers viewers within two reports, and so ends its own evidence. */
    private static final long SITE_MS = 900;
    /** A channel's few viewers can more easily fail together by chance. */
    private static final long CHANNEL_MS = 5_000;

    private static final long GAP_MS = 2_000;
    private static final int LOSS_PPM = 1_000;

    private final LossCensus census = new LossCensus();
    private final Int2ObjectOpenHashMap<LossSpell> newest = new Int2ObjectOpenHashMap<>(0);
    private final List<LossSpell> spells = new ArrayList<>(0);
    private long doubtedMs = Long.MIN_VALUE / 2;

    /** The site knows that its uplink may be dropping packets, and other alarms say why. */
    public void doubtUplink(long nowMs) {
        doubtedMs = nowMs;
    }

    /** Whether its newest report shows loss, or too little room for its tier. */
    public static boolean suffers(LinkFilter viewer, int kbps, long nowMs) {
        return viewer.count(nowMs) > 0
                && (viewer.eventsPpm(0) >= LOSS_PPM
                        || viewer.has(0, ReportWindow.OVERFLOW)
                        || (viewer.has(0, ReportWindow.CAPACITY) && viewer.kbps(0) < kbps));
    }

    /** Counts one viewer for the next {@link #review}. */
    public void count(LinkFilter viewer, int channel, int kbps, long nowMs) {
        if (kbps > 0 && viewer.count(nowMs) > 0) {
            census.count(channel, suffers(viewer, kbps, nowMs));
        }
    }

    /** Ends a count, and returns the spells that are still remembered, oldest first. */
    public List<LossSpell> review(long nowMs) {
        newest.values().removeIf(spell -> nowMs - spell.getUntilMs() > GAP_MS);
        if (nowMs - doubtedMs > LinkFilter.WINDOW_MS) {
            if (census.isSharedBySite()) {
                extend(WHOLE_SITE, SITE_MS, nowMs);
            } else {
                census.forEachSharing(channel -> extend(channel, CHANNEL_MS, nowMs));
            }
        }
        census.clear();
        spells.removeIf(spell -> nowMs - spell.getUntilMs() > KEPT_MS);
        while (spells.size() > MOST_SPELLS) {
            spells.remove(0);
        }
        return List.copyOf(spells);
    }

    private void extend(int channel, long leastMs, long nowMs) {
        LossSpell before = newest.getOrDefault(
                channel,
                LossSpell.newBuilder().setChannel(channel).setFromMs(nowMs).build());
        LossSpell spell = before.toBuilder().setUntilMs(nowMs).build();
        newest.put(channel, spell);
        if (nowMs - spell.getFromMs() >= leastMs) {
            spells.remove(before);
            spells.add(spell);
        }
    }
}
