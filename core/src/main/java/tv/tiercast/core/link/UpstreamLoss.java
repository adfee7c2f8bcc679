package tv.tiercast.core.link;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.forwarder.GroupLoss;
import tv.tiercast.protocol.forwarder.MeasuredLoss;

/**
 * What a site's groups lost before they reached it, over the last few seconds, and when that loss was unknown. A
 * forwarder that measures nothing leaves it empty, so all loss is then the viewers' own. Figures are dated by their
 * arrival, in site time.
 */
public final class UpstreamLoss {
    /** A forwarder sends its figures at least twice in this time. */
    private static final long LONGEST_GAP_MS = 500;

    /** A figure that arrives this long after a report has counted every packet that the report did. */
    private static final long FIGURE_LAG_MS = 100;

    /** A late viewer's reports are dated up to 1.4 s early. */
    private static final long MISDATED_MS = 1_400;

    private static final long SLOT_MS = 100;
    /** Enough for the oldest fresh report. */
    private static final int SLOTS = 64;

    private static final int LASTING_SLOTS = 36;

    private static final int EVERY = 0;
    /** The key of the ring that has each slot's highest figure. No group has it, since channel 0 has no tiers. */
    private static final long WORST_GROUP = 1;

    private static final long NEVER = Long.MIN_VALUE / 2;

    /** For each group that has lost anything lately, its figures in a ring of slots. */
    private final Long2ObjectMap<int[]> byGroup = new Long2ObjectOpenHashMap<>(0);

    private boolean measured;
    private boolean judged;
    private long heardMs = NEVER;
    private long unknownFromMs = NEVER;
    private long unknownUntilMs = NEVER;

    public void onMeasured(MeasuredLoss loss, long nowMs) {
        if (nowMs - heardMs > LONGEST_GAP_MS) {
            markUnknown(heardMs, nowMs);
        }
        // A figure stands for the slots since the one before, as far as it covers them.
        long first = Math.min(slotOf(nowMs), slotOf(Math.max(heardMs, nowMs - LONGEST_GAP_MS)) + 1);
        byGroup.values().removeIf(ring -> advance(ring, nowMs));
        measured = true;
        judged = loss.getJudged();
        heardMs = nowMs;
        for (GroupLoss group : loss.getGroupsList()) {
            int ppm = (int) Math.min(1_000_000, Integer.toUnsignedLong(group.getLossPpm()));
            note(key(group.getChannel(), group.getKbps()), first, ppm);
            note(WORST_GROUP, first, ppm);
        }
    }

    private void note(long key, long firstSlot, int ppm) {
        int[] ring = byGroup.computeIfAbsent(key, absent -> new int[SLOTS]);
        for (long slot = firstSlot; slot <= slotOf(heardMs); slot++) {
            ring[indexOf(slot)] = Math.max(ring[indexOf(slot)], ppm);
        }
    }

    /** The forwarder says that it measures nothing, so no figure is awaited. */
    public void onUnmeasured() {
        measured = false;
    }

    /** The site sends more than its uplink carries, or cannot know. Call it often for as long as that lasts. */
    public void onOverfull(long nowMs) {
        markUnknown(nowMs, nowMs);
    }

    /** Takes note of figures that are overdue. Call it before asking anything. */
    void review(long nowMs) {
        if (measured && nowMs - heardMs > LONGEST_GAP_MS) {
            markUnknown(heardMs, nowMs);
        }
    }

    /** Whether a report of this date may show loss for which there is no figure, or which the site itself caused. */
    boolean isUnknownAt(long measuredMs) {
        return measuredMs >= unknownFromMs && measuredMs - LossWindow.REPORT_COVERS_MS <= unknownUntilMs;
    }

    /** Whether the figure for a report that arrived at this time is still on its way. */
    boolean lags(long arrivedMs) {
        return measured && heardMs < arrivedMs + FIGURE_LAG_MS;
    }

    /** The group's worst second among those that a report of this date may be of. */
    int worstPpm(int channel, int kbps, long measuredMs) {
        if (byGroup.isEmpty()) {
            return 0;
        }
        int ofAllTiers = Math.max(
                worstPpm(byGroup.get(key(EVERY, EVERY)), measuredMs),
                worstPpm(byGroup.get(key(channel, EVERY)), measuredMs));
        return Math.max(ofAllTiers, worstPpm(byGroup.get(key(channel, kbps)), measuredMs));
    }

    /** The same for a report that may be of any group. */
    int worstPpm(long measuredMs) {
        return worstPpm(byGroup.get(WORST_GROUP), measuredMs);
    }

    /** Whether the forwarder gives a reading if the uplink is overfull, so that no viewer need find that out by itself. */
    boolean isJudged() {
        return measured && judged;
    }

    /** Whether the group has lost this much in most of the last few seconds. One burst shows for only 1.1 s. */
    boolean keepsLosing(int channel, int kbps, int leastPpm) {
        return keepsLosing(byGroup.get(key(channel, kbps)), leastPpm)
                || keepsLosing(byGroup.get(key(channel, EVERY)), leastPpm)
                || keepsLosing(byGroup.get(key(EVERY, EVERY)), leastPpm);
    }

    private boolean keepsLosing(int @Nullable [] ring, int leastPpm) {
        if (ring == null || !measured) {
            return false;
        }
        int lossy = 0;
        for (int back = 0; back < LASTING_SLOTS; back++) {
            lossy += ring[indexOf(slotOf(heardMs) - back)] >= leastPpm ? 1 : 0;
        }
        return 2 * lossy > LASTING_SLOTS;
    }

    private int worstPpm(int @Nullable [] ring, long measuredMs) {
        if (ring == null) {
            return 0;
        }
        long newest = slotOf(heardMs);
        long last = Math.min(newest, slotOf(measuredMs + MISDATED_MS + FIGURE_LAG_MS));
        // The figure before the report overlaps it too, and stands in until a later one comes.
        long first = Math.max(newest - SLOTS + 1, slotOf(measuredMs - LONGEST_GAP_MS / 2));
        int worst = 0;
        for (long slot = first; slot <= last; slot++) {
            worst = Math.max(worst, ring[indexOf(slot)]);
        }
        return worst;
    }

    /** Periods that one window of reports could span count as one. */
    private void markUnknown(long fromMs, long untilMs) {
        unknownFromMs = fromMs - unknownUntilMs > LinkFilter.WINDOW_MS ? fromMs : Math.min(unknownFromMs, fromMs);
        unknownUntilMs = Math.max(unknownUntilMs, untilMs);
    }

    /** Clears the slots since the last figure, and returns whether that leaves none with loss. */
    private boolean advance(int[] ring, long nowMs) {
        for (long slot = Math.max(slotOf(heardMs), slotOf(nowMs) - SLOTS) + 1; slot <= slotOf(nowMs); slot++) {
            ring[indexOf(slot)] = 0;
        }
        return Arrays.stream(ring).allMatch(ppm -> ppm == 0);
    }

    private static long slotOf(long ms) {
        return Math.floorDiv(ms, SLOT_MS);
    }

    private static int indexOf(long slot) {
        return Math.floorMod(slot, SLOTS);
    }

    private static long key(int channel, int kbps) {
        return (long) channel << Integer.SIZE | Integer.toUnsignedLong(channel == EVERY ? EVERY : kbps);
    }
}
