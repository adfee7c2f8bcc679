package tv.tiercast.history.ask;

import java.util.Comparator;
import tv.tiercast.history.row.PastEvent;

/** The orders in which events are listed. */
final class EventOrder {
    static final Comparator<PastEvent> AS_HAPPENED =
            Comparator.comparingLong(PastEvent::getAtMs).thenComparingLong(PastEvent::getVersion);

    /** The stream's order. A cursor counts events in it, so it leaves no two to chance, even without viewers' numbers. */
    static final String AS_LEARNT_SQL =
            "at_ms + delay_ms, site, version, kind NOT IN ('budget', 'alarm', 'alarm_ended', 'takeover', 'opened'),"
                    + " viewer NULLS FIRST, COLUMNS(*)";

    /** Merges lists that are each in that order, in a stable sort. One site's events of one moment come from one controller. */
    static final Comparator<PastEvent> AS_LEARNT = Comparator.comparingLong(EventOrder::learntMs)
            .thenComparingInt(PastEvent::getSite)
            .thenComparingLong(PastEvent::getVersion);

    private EventOrder() {}

    static long learntMs(PastEvent event) {
        return event.getAtMs() + event.getDelayMs();
    }
}
