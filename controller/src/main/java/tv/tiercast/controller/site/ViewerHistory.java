package tv.tiercast.controller.site;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * A site's recent moves and refusals. A row holds: the viewer; version, flags, reason and channel; wall
 * time and loss; rate and ceiling, or for a refusal the uplink needed and free.
 */
final class ViewerHistory {
    private static final int ROWS_PER_VIEWER = 4;
    private static final int MIN_ROWS = 1024;

    private static final int MAX_STORY = 64;

    private static final int REASON_SHIFT = 16;
    private static final int REASON_MASK = 63;
    private static final long REFUSED = 1 << 22;
    private static final long GONE = 1 << 23;
    private static final int VERSION_SHIFT = 24;
    private static final int WALL_SHIFT = 20;
    private static final int LOSS_MASK = (1 << WALL_SHIFT) - 1;

    private final RowRing rows = new RowRing();

    void add(SiteRecord record, int viewers) {
        int kept = Math.max(MIN_ROWS, ROWS_PER_VIEWER * viewers);
        long when = record.getWallMs() << WALL_SHIFT;
        for (int i = 0; i < record.getChangesCount(); i++) {
            Change change = record.getChanges(i);
            rows.add(
                    kept,
                    change.getViewer(),
                    what(record, change.getGone() ? GONE : 0, change.getReasonValue(), change.getChannel()),
                    when | (change.getLossPpm() & LOSS_MASK),
                    RowRing.pair(unsigned(change.getKbps()), unsigned(change.getCeilingKbps())));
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
        return (event.getRefused() ? event.setFreeKbps(second) : event.setCeilingKbps(second)).build();
    }

    private static long unsigned(int value) {
        return Integer.toUnsignedLong(value);
    }
}
