package tv.tiercast.controller.site;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongToIntFunction;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * A site's recent moves and refusals. A row holds: the viewer; version, flags, reason and channel; wall
 * time and loss; rate, notes and ceiling, or for a refusal the uplink needed and free.
 */
final class ViewerHistory {
    private static final int ROWS_PER_VIEWER = 4;
    private static final int MIN_ROWS = 1024;
    private static final int SAVED_ROWS = 256;
    private static final int MAX_STORY = 64;

    private static final int REASON_SHIFT = 16;
    private static final int REASON_MASK = 63;
    private static final long REFUSED = 1 << 22;
    private static final long GONE = 1 << 23;
    private static final int VERSION_SHIFT = 24;
    private static final int WALL_SHIFT = 20;
    private static final int LOSS_MASK = (1 << WALL_SHIFT) - 1;

    // Notes are above any real ceiling, where an earlier release takes them for no measurement.
    private static final int RATIONED = 1 << 30;
    private static final int NEW_PRIORITY = 1 << 29;
    private static final int CEILING_MASK = NEW_PRIORITY - 1;

    private final RowRing rows = new RowRing();

    /** The viewers that a record, not yet applied, ranks anew. An agent asks for that under the key of the last request. */
    static LongSet reranked(SiteRecord record, Ledger before) {
        LongSet viewers = LongSets.emptySet();
        for (int i = 0; i < record.getChangesCount(); i++) {
            Change change = record.getChanges(i);
            int slot = change.getPriorityValue() == 0 ? Ledger.NONE : before.slotOf(change.getViewer());
            if (slot != Ledger.NONE
                    && before.requestKey(slot) == change.getRequestKey()
                    && before.priority(slot) != change.getPriority()) {
                viewers = viewers.isEmpty() ? new LongOpenHashSet() : viewers;
                viewers.add(change.getViewer());
            }
        }
        return viewers;
    }

    void add(SiteRecord record, LongSet reranked, int viewers) {
        int kept = Math.max(MIN_ROWS, ROWS_PER_VIEWER * viewers);
        long when = record.getWallMs() << WALL_SHIFT;
        for (int i = 0; i < record.getChangesCount(); i++) {
            Change change = record.getChanges(i);
            int notes =
                    (change.getRationed() ? RATIONED : 0) | (reranked.contains(change.getViewer()) ? NEW_PRIORITY : 0);
            rows.add(
                    kept,
                    change.getViewer(),
                    what(record, change.getGone() ? GONE : 0, change.getReasonValue(), change.getChannel()),
                    when | (change.getLossPpm() & LOSS_MASK),
                    RowRing.pair(unsigned(change.getKbps()), notes | (change.getCeilingKbps() & CEILING_MASK)));
        }
        for (int i = 0; i < record.getRefusalsCount(); i++) {
            Refusal refusal = record.getRefusals(i);
            rows.add(
                    kept,
                    refusal.getViewer(),
                    what(record, REFUSED, refusal.getReasonValue(), refusal.getChannel()),
                    when,
                    RowRing.pair(unsigned(refusal.getNeededKbps()), unsigned(refusal.getFreeKbps())));
        }
    }

    List<ViewerEvent> story(long viewer) {
        List<ViewerEvent> story = new ArrayList<>();
        rows.forNewest(Integer.MAX_VALUE, (who, what, when, rates) -> {
            if (who == viewer) {
                story.add(event(what, when, rates));
            }
        });
        return story.subList(Math.max(0, story.size() - MAX_STORY), story.size());
    }

    /** Only the newest rows go into snapshots, which would otherwise be mostly history. */
    void save(SiteImage.Builder image) {
        rows.forNewest(
                SAVED_ROWS,
                (a, b, c, d) -> image.addHistory(a).addHistory(b).addHistory(c).addHistory(d));
    }

    void load(SiteImage image) {
        for (int at = 0; at + RowRing.WIDTH <= image.getHistoryCount(); at += RowRing.WIDTH) {
            rows.add(
                    MIN_ROWS,
                    image.getHistory(at),
                    image.getHistory(at + 1),
                    image.getHistory(at + 2),
                    image.getHistory(at + 3));
        }
    }

    private static long what(SiteRecord record, long flags, int reason, int channel) {
        return record.getVersion() << VERSION_SHIFT
                | flags
                | (reason & REASON_MASK) << REASON_SHIFT
                | (channel & 0xffff);
    }

    private static ViewerEvent event(long what, long when, long rates) {
        ViewerEvent.Builder event = ViewerEvent.newBuilder()
                .setVersion(what >>> VERSION_SHIFT)
                .setRefused((what & REFUSED) != 0)
                .setGone((what & GONE) != 0)
                .setReasonValue((int) (what >>> REASON_SHIFT) & REASON_MASK)
                .setChannel((int) what & 0xffff)
                .setWallMs(when >>> WALL_SHIFT)
                .setLossPpm((int) when & LOSS_MASK)
                .setKbps((int) RowRing.high(rates));
        int second = (int) RowRing.low(rates);
        if (event.getRefused()) {
            return event.setFreeKbps(second).build();
        }
        return event.setCeilingKbps(second & CEILING_MASK)
                .setRationed((second & RATIONED) != 0)
                .setNewPriority((second & NEW_PRIORITY) != 0)
                .build();
    }

    private static long unsigned(int value) {
        return Integer.toUnsignedLong(value);
    }

    /**
     * For each viewer with a move after a version, the lowest rate that it has been assigned from then on, or since its last
     * request. Where the history no longer says what a viewer had at that version, {@code earlierKbps} does.
     */
    Long2IntMap lowestKbpsSince(long version, LongToIntFunction earlierKbps) {
        Long2IntMap before = new Long2IntOpenHashMap();
        Long2IntMap lowest = new Long2IntOpenHashMap();
        rows.forNewest(Integer.MAX_VALUE, (who, what, when, rates) -> {
            int kbps = (int) RowRing.high(rates);
            if ((what & REFUSED) != 0) {
                return;
            } else if (what >>> VERSION_SHIFT <= version) {
                before.put(who, kbps);
            } else if ((what >>> REASON_SHIFT & REASON_MASK) == Reason.REQUESTED_VALUE) {
                lowest.put(who, kbps);
            } else {
                int earlier = lowest.getOrDefault(who, before.getOrDefault(who, earlierKbps.applyAsInt(who)));
                lowest.put(who, Math.min(earlier, kbps));
            }
        });
        return lowest;
    }
}
