package tv.tiercast.core.plan;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecordOrBuilder;
import tv.tiercast.protocol.site.SiteRequest;

/** The link states that came with requests, or from a second look. A survey leaves an asker out, so each stands until one has seen its record. */
final class AskersLinks {
    /** @param number of the viewer's newest assignment. A record that is voided takes its number with it */
    private record Asked(long viewer, int link, long oldestMs, long version, long number) {}

    private final Long2ObjectMap<Asked> byViewer = new Long2ObjectLinkedOpenHashMap<>(0);
    private final LongConsumer onChange;
    /** No state rests on an older report. */
    private long oldestMs = Long.MAX_VALUE;

    /** {@code onChange} is told of each viewer whose state ends with no other in its place. */
    AskersLinks(LongConsumer onChange) {
        this.onChange = onChange;
    }

    void onPlanned(Ledger before, SiteRecordOrBuilder record, List<SiteRequest> settled) {
        Long2ObjectMap<SiteRequest> requests = new Long2ObjectOpenHashMap<>(settled.size());
        settled.forEach(request -> requests.put(request.getViewer(), request));
        for (int i = 0; i < record.getChangesCount() && !(byViewer.isEmpty() && settled.isEmpty()); i++) {
            Change change = record.getChanges(i);
            long viewer = change.getViewer();
            Asked earlier = byViewer.remove(viewer);
            SiteRequest request = change.getReason() == Reason.REQUESTED ? requests.get(viewer) : null;
            if (request != null) {
                if (LinkState.isFresh(request.getLink()) && !request.getUndated()) {
                    long version = record.getVersion();
                    add(viewer, request.getLink(), request.getOldestMeasurementMs(), version, version);
                }
            } else if (earlier != null && !change.getGone() && before.number(before.slotOf(viewer)) == earlier.number) {
                add(viewer, earlier.link, earlier.oldestMs, earlier.version, record.getVersion());
            }
        }
    }

    void add(long viewer, int link, long measuredMs, long version, long number) {
        byViewer.put(viewer, new Asked(viewer, link, measuredMs, version, number));
        oldestMs = Math.min(oldestMs, measuredMs);
    }

    /** The state of the viewer that has this assignment, or else the survey's. */
    int linkOr(int surveyed, long viewer, long number) {
        Asked asked = byViewer.isEmpty() ? null : byViewer.get(viewer);
        return asked != null && asked.number == number ? asked.link : surveyed;
    }

    /** {@link Long#MAX_VALUE} if the viewer has no such state. */
    long oldestMsOf(long viewer) {
        Asked asked = byViewer.isEmpty() ? null : byViewer.get(viewer);
        return asked == null ? Long.MAX_VALUE : asked.oldestMs;
    }

    /** A survey has a fresh state for it, and so came after its request. */
    void onMeasured(long viewer) {
        if (!byViewer.isEmpty()) {
            byViewer.remove(viewer);
        }
    }

    void onSurvey(long surveyedVersion) {
        end(asked -> asked.version <= surveyedVersion);
    }

    void expire(long siteNowMs) {
        if (!byViewer.isEmpty() && !Measurements.isUsable(oldestMs, siteNowMs)) {
            end(asked -> !Measurements.isUsable(asked.oldestMs, siteNowMs));
        }
    }

    private void end(Predicate<Asked> test) {
        oldestMs = Long.MAX_VALUE;
        byViewer.values().removeIf(asked -> {
            boolean ends = test.test(asked);
            if (ends) {
                onChange.accept(asked.viewer);
            } else {
                oldestMs = Math.min(oldestMs, asked.oldestMs);
            }
            return ends;
        });
    }
}
