package tv.tiercast.api.service;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.wire.Units;
import tv.tiercast.history.row.PastEvent;
import tv.tiercast.history.row.TimelineStep;

/**
 * The budget that a site had at one moment. A minute's mean may be one that it never had.
 *
 * @param setBy null if that is not among the events at hand
 */
record PastBudget(long kbps, @Nullable PastEvent setBy) {
    /** Takes the site's events around that moment, oldest first. It is empty if neither they nor the minute tell. */
    static Optional<PastBudget> at(long atMs, List<PastEvent> events, TimelineStep minute) {
        Map<Boolean, List<PastEvent>> changes = events.stream()
                .filter(event -> event.getKind() == PastEvent.Kind.BUDGET)
                .collect(Collectors.partitioningBy(event -> event.getAtMs() <= atMs));
        PastEvent last = Iterables.getLast(changes.getOrDefault(true, List.of()), null);
        long steadyKbps = minute.getLowestBudgetKbps();
        // The minute comes first, since a gap may hide a change.
        if (steadyKbps == Math.round(minute.getBudgetKbps()) && (last == null || last.getAtMs() < minute.getFromMs())) {
            return Optional.of(new PastBudget(steadyKbps, last != null && last.getKbps() == steadyKbps ? last : null));
        }
        return last != null
                ? Optional.of(new PastBudget(last.getKbps(), last))
                : changes.getOrDefault(false, List.of()).stream()
                        .findFirst()
                        .map(next -> new PastBudget(next.getFromKbps(), null));
    }

    /** Whether it had been raised, and had a tenth to spare beyond the need. */
    boolean hasEndedCut(TimelineStep minute) {
        return setBy != null && setBy.getFromKbps() < kbps && minute.getNeedKbps() < 0.9 * kbps;
    }

    String words() {
        return " Its site's budget was then " + Units.mbps(kbps) + " Mbit/s"
                + (setBy == null ? "" : ": " + setBy.getDetail()) + ".";
    }
}
