package tv.tiercast.checker.replay;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.checker.history.ReportBounds;

/** The bounds on one viewer's reports over time. Old entries are merged, so memory does not grow with a run. */
public final class LinkLog {
    private static final int MOST_ENTRIES = 32;

    private record Entry(long sinceUs, LinkBounds bounds) {}

    private final List<Entry> entries = new ArrayList<>(1);
    private final UnreadSpans unread;
    private int phaseMs;
    private boolean complete;

    LinkLog(UnreadSpans unread) {
        this.unread = unread;
    }

    /** Bounds on every report that a decision between these times may have used. */
    public LinkBounds between(long fromUs, long untilUs) {
        LinkBounds all = null;
        for (int i = entries.size() - 1; i >= 0; i--) {
            Entry entry = entries.get(i);
            if (entry.sinceUs <= untilUs + ReplayedSite.SLACK_US) {
                all = all == null ? entry.bounds : all.widen(entry.bounds);
            }
            if (entry.sinceUs <= fromUs) {
                break;
            }
        }
        return all == null ? LinkBounds.UNKNOWN : all.missing(unread.mostMissed(phaseMs, fromUs, untilUs));
    }

    void add(ReportBounds bounds, long atUs) {
        complete = true;
        phaseMs = bounds.getPhaseMs();
        append(LinkBounds.of(bounds), atUs);
    }

    /** A history without bounds still shows the reports before some moves. They count as trouble from then on. */
    void add(Reports reports, long atUs) {
        if (!complete) {
            reports.measuredBetween(Long.MIN_VALUE, atUs).stream()
                    .map(report -> new LinkBounds((int) report.bandwidthKbps(), 0, report.lossPpm(), 0, false))
                    .reduce(LinkBounds::widen)
                    .ifPresent(bounds -> append(bounds.widen(LinkBounds.UNKNOWN), atUs - ReplayedSite.SETTLE_US));
        }
    }

    private void append(LinkBounds bounds, long sinceUs) {
        if (entries.size() == MOST_ENTRIES) {
            Entry oldest = entries.remove(0);
            entries.set(0, new Entry(oldest.sinceUs, oldest.bounds.widen(entries.get(0).bounds)));
        }
        entries.add(new Entry(sinceUs, bounds));
    }
}
