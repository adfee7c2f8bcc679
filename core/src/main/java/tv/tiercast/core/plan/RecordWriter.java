package tv.tiercast.core.plan;

import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;

/** Turns a draft into the ledger's next record. */
final class RecordWriter {
    private final Draft draft;
    private final Ledger ledger;
    private final Reasons reasons;
    private final SiteRecord.Builder record = SiteRecord.newBuilder();

    /** Serves for every move, as each sets the same fields. */
    private Change.@Nullable Builder move;

    private long oldestMs = Long.MAX_VALUE;

    private RecordWriter(Draft draft, Reasons reasons) {
        this.draft = draft;
        this.ledger = draft.ledger;
        this.reasons = reasons;
    }

    /** Null if there was no work, and the draft changes nothing. */
    static SiteRecord.@Nullable Builder write(Draft draft, Work work, Reasons reasons) {
        RecordWriter writer = new RecordWriter(draft, reasons);
        draft.edited().forEach(writer::addChange);
        boolean newLineup = reasons.newLineup();
        return writer.record.getChangesCount() == 0 && work.isEmpty() && !newLineup ? null : writer.finish(work);
    }

    private SiteRecord.Builder finish(Work work) {
        record.setSite(ledger.site()).setVersion(ledger.version() + 1).addAllRefusals(draft.refusals);
        if (work.budget() != null) {
            record.setBudget(work.budget());
        }
        if (work.mend() != null) {
            record.setMendId(work.mend().getId());
        }
        if (!work.requests().isEmpty()) {
            record.setThroughSeq(work.requests().get(work.requests().size() - 1).getSeq());
        }
        if (reasons.newLineup()) {
            record.setConfigVersion(draft.lineup.version());
        }
        if (oldestMs != Long.MAX_VALUE) {
            record.setOldestMeasurementMs(oldestMs);
        }
        return record;
    }

    private void addChange(Seat seat) {
        SiteRequest request = seat.request;
        if (request == null) {
            if (!seat.isAbsent()) {
                addMove(seat);
            }
        } else if (!seat.isAbsent()) {
            record.addChanges(place(Change.newBuilder(), seat, draft.lineup.ladder(seat.channel))
                    .setReason(Reason.REQUESTED)
                    .setRequestKey(request.getRequestKey())
                    .setPriority(request.getPriority())
                    .setDevice(request.getDevice()));
            oldestMs = LinkState.isFresh(seat.link) ? Math.min(oldestMs, request.getOldestMeasurementMs()) : oldestMs;
        } else if (ledger.contains(seat.viewer)) {
            record.addChanges(Change.newBuilder()
                    .setViewer(seat.viewer)
                    .setGone(true)
                    .setRequestKey(request.getRequestKey())
                    .setReason(request.getExpired() ? Reason.EXPIRED : Reason.LEFT));
        }
    }

    /** A move that a mend makes again is written too, so that nobody moves on the strength of an expired record. */
    private void addMove(Seat seat) {
        Ladder ladder = draft.lineup.ladder(seat.channel);
        int committedKbps = ledger.kbps(seat.slot);
        if (seat.kbps != seat.heldKbps
                || seat.kbps != committedKbps
                || address(seat, ladder) != ledger.address(seat.slot)
                || source(seat, ladder) != ledger.source(seat.slot)) {
            Reason reason =
                    ladder == null ? Reason.CATALOG : reasons.of(seat, ladder, committedKbps, ledger.reason(seat.slot));
            move = move == null ? Change.newBuilder() : move;
            record.addChanges(place(move, seat, ladder).setReason(reason));
            oldestMs = Math.min(oldestMs, draft.oldestMeasurementMs());
        }
    }

    private static Change.Builder place(Change.Builder change, Seat seat, @Nullable Ladder ladder) {
        int ceilingKbps = LinkState.ceilingKbps(seat.link);
        return change.setViewer(seat.viewer)
                .setChannel(seat.channel)
                .setKbps(seat.kbps)
                .setAddress(address(seat, ladder))
                .setSource(source(seat, ladder))
                .setCeilingKbps(ceilingKbps == LinkState.NO_CEILING ? 0 : ceilingKbps)
                .setLossPpm(seat.lossPpm);
    }

    private static int source(Seat seat, @Nullable Ladder ladder) {
        return ladder == null || seat.kbps == 0 ? 0 : ladder.source(ladder.tierOf(seat.kbps));
    }

    private static long address(Seat seat, @Nullable Ladder ladder) {
        return ladder == null || seat.kbps == 0 ? 0 : ladder.address(ladder.tierOf(seat.kbps));
    }
}
