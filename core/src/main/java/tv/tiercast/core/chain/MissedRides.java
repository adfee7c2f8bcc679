package tv.tiercast.core.chain;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.plan.Work;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteRecordOrBuilder;
import tv.tiercast.protocol.site.SiteRequest;

/**
 * A viewer whose group must close is owed a higher one that is open anyway, if its link carries that. The move needs a report
 * that is still fresh when it is delivered, so behind a slow log the planner cannot make it, and would lower the viewer.
 */
final class MissedRides {
    private MissedRides() {}

    /**
     * This record if it misses no ride, or else one that takes less room. That raises nobody, and then admits only to the
     * cheapest seat. A request for which even that is too much is refused.
     *
     * @param planner plans on the same ledger, without measurements
     */
    static SiteRecord.@Nullable Builder avoid(
            SiteRecord.@Nullable Builder planned,
            Work work,
            Ledger before,
            Function<Work, SiteRecord.@Nullable Builder> planner) {
        SiteRecord.Builder record = planned != null && areIn(planned, before) ? planner.apply(work) : planned;
        if (!areForRequest(record, before)) {
            return record;
        }
        SiteRequest first = work.requests().get(0);
        record = planner.apply(Work.frugal(first));
        if (first.getChannel() == 0 || !areForRequest(record, before)) {
            return record;
        }
        return SiteRecord.newBuilder()
                .setThroughSeq(first.getSeq())
                .addRefusals(Refusal.newBuilder()
                        .setViewer(first.getViewer())
                        .setRequestKey(first.getRequestKey())
                        .setChannel(first.getChannel())
                        .setReason(Reason.OVERLOAD));
    }

    private static boolean areForRequest(SiteRecord.@Nullable Builder record, Ledger before) {
        return record != null && record.getThroughSeq() != 0 && areIn(record, before);
    }

    /** Whether the record lowers a viewer for others' sake, though its channel has a group above the one that it holds. */
    private static boolean areIn(SiteRecordOrBuilder record, Ledger before) {
        for (Change move : record.getChangesList()) {
            int slot = before.slotOf(move.getViewer());
            if (slot != Ledger.NONE
                    && isForOthers(move.getReason())
                    && move.getKbps() < before.kbps(slot)
                    && highestKbps(move.getChannel(), record, before.groups()) > before.kbps(slot)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isForOthers(Reason reason) {
        return reason == Reason.BUDGET || reason == Reason.PRIORITY || reason == Reason.CONSOLIDATION;
    }

    private static int highestKbps(int channel, SiteRecordOrBuilder record, Groups open) {
        int kbps = 0;
        for (int group = open.first(channel); group != Ledger.NONE; group = open.next(group)) {
            kbps = open.kbps(group);
        }
        for (Change change : record.getChangesList()) {
            kbps = Math.max(kbps, change.getChannel() == channel ? change.getKbps() : 0);
        }
        return kbps;
    }
}
