package tv.tiercast.core.plan.draft;

import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.SiteRequest;

/** Writes a draft's changes and refusals as the ledger's next record. */
public final class RecordWriter {
    /** As a ceiling, it leaves only the lowest tier. */
    private static final int LOWEST_TIER_KBPS = 1;

    private final Draft draft;
    private final Ledger ledger;
    private final MoveReasons reasons;
    private final boolean scarce;
    private final SiteRecord.Builder record = SiteRecord.newBuilder();

    /** Serves for every move, as each sets the same fields. */
    private Change.@Nullable Builder move;

    private long oldestMs = Long.MAX_VALUE;

    private RecordWriter(Draft draft, MoveReasons reasons, boolean scarce) {
        this.draft = draft;
        this.ledger = draft.ledger;
        this.reasons = reasons;
        this.scarce = scarce;
    }

    /** {@code scarce} says whether anyone is left waiting for uplink. */
    public static SiteRecord.Builder write(Draft draft, MoveReasons reasons, boolean scarce) {
        RecordWriter writer = new RecordWriter(draft, reasons, scarce);
        draft.forEachEdited(writer::addChange);
        if (writer.oldestMs != Long.MAX_VALUE) {
            writer.record.setOldestMeasurementMs(writer.oldestMs);
        }
        return writer.record
                .setSite(draft.ledger.site())
                .setVersion(draft.ledger.version() + 1)
                .addAllRefusals(draft.refusals)
                .addAllRenewals(draft.renewals);
    }

    private void addChange(Seat seat) {
        SiteRequest request = seat.request;
        if (request == null) {
            if (!seat.isAbsent()) {
                addMove(seat);
            }
        } else if (!seat.isAbsent()) {
            Change.Builder change =
                    request.hasTicket() ? Change.newBuilder().setTicket(request.getTicket()) : Change.newBuilder();
            record.addChanges(place(change, seat, draft.lineup.ladder(seat.channel))
                    .setReason(Reason.REQUESTED)
                    .setRequestKey(request.getRequestKey())
                    .setPriority(request.getPriority())
                    .setDevice(request.getDevice()));
            if (seat.isMeasured() || (seat.asks && RequestReports.limitALineOf(request))) {
                oldestMs = Math.min(
                        oldestMs, seat.asks ? request.getOldestMeasurementMs() : draft.links.oldestMsOf(seat.viewer));
            }
        } else if (ledger.contains(seat.viewer)) {
            record.addChanges(Change.newBuilder()
                    .setViewer(seat.viewer)
                    .setGone(true)
                    .setRequestKey(request.getRequestKey())
                    .setReason(endOf(request)));
        } else if (request.getChannel() == 0 && endOf(request) == Reason.LEFT) {
            record.addIdleLeavesBuilder().setViewer(seat.viewer).setRequestKey(request.getRequestKey());
        }
    }

    private static Reason endOf(SiteRequest leave) {
        return leave.getStopped() ? Reason.STOPPED : leave.getExpired() ? Reason.EXPIRED : Reason.LEFT;
    }

    private void addMove(Seat seat) {
        Ladder ladder = draft.lineup.ladder(seat.channel);
        if (seat.kbps != seat.heldKbps
                || (ladder != null && seat.kbps > 0 && !ladder.hasAddressOf(seat.heldTier(), ledger, seat.slot))) {
            Reason reason = ladder == null ? Reason.CATALOG : reasons.of(seat, ladder, draft);
            move = move == null ? Change.newBuilder() : move;
            record.addChanges(place(move, seat, ladder).setReason(reason));
            // What the budget forces down stays right however late it arrives, unless a ride is owed by then.
            boolean forced = seat.kbps <= seat.heldKbps && (reason == Reason.BUDGET || reason == Reason.PRIORITY);
            if ((seat.isMeasured() || LinkState.isCrowded(seat.link)) && !forced) {
                oldestMs = Math.min(oldestMs, draft.links.oldestMsOf(seat.viewer));
            }
        }
    }

    private Change.Builder place(Change.Builder change, Seat seat, @Nullable Ladder ladder) {
        int ceilingKbps = LinkState.ceilingKbps(seat.link);
        int tier = ladder == null ? -1 : ladder.tierOf(seat.kbps);
        return change.setViewer(seat.viewer)
                .setChannel(seat.channel)
                .setKbps(seat.kbps)
                .setAddress(ladder == null || tier < 0 ? 0 : ladder.address(tier))
                .setSource(ladder == null || tier < 0 ? 0 : ladder.source(tier))
                .setRationed(ladder != null && isRationed(seat, tier))
                .setReturnsToKbps(ladder == null || tier < 0 ? 0 : returnsToKbps(seat, ladder, tier))
                .setCeilingKbps(ceilingKbps == LinkState.NO_CEILING ? 0 : ceilingKbps)
                .setLossPpm(LinkState.lossPpm(seat.link));
    }

    /** 0 unless the seat has this tier only because the lower ones are unavailable. */
    private int returnsToKbps(Seat seat, Ladder ladder, int tier) {
        int lowerTiers = (1 << tier) - 1;
        if ((ladder.unavailable() & lowerTiers) == 0
                || (ladder.playable(seat.device) & lowerTiers) != 0
                || LinkState.showsRoomFor(seat.link, seat.kbps)) {
            return 0;
        }
        int slot = draft.slotOnChannel(seat);
        if (slot == Ledger.NONE) {
            return seat.isMeasured() ? LOWEST_TIER_KBPS : 0;
        }
        int formerKbps = ledger.returnsToKbps(slot) > 0 ? ledger.returnsToKbps(slot) : ledger.kbps(slot);
        return formerKbps < seat.kbps ? Math.max(LOWEST_TIER_KBPS, formerKbps) : 0;
    }

    private boolean isRationed(Seat seat, int tier) {
        if (!seat.knowsGoal()) {
            int slot = draft.slotOnChannel(seat);
            if (slot == Ledger.NONE ? draft.links.hasLapsed(seat.viewer) : draft.hasLapsedAt(slot)) {
                return false;
            }
            if (slot != Ledger.NONE) {
                // Whatever it has lost may be owed to it.
                return ledger.isRationed(slot)
                        || seat.wish().penalty(tier) > 0
                        || (seat.ceilingKbps < ledger.kbps(slot)
                                && !LinkState.isCrowded(seat.link)
                                && ledger.returnsToKbps(slot) == 0);
            }
        }
        return scarce && seat.wish().options() != 0 && seat.wish().penalty(tier) > 0;
    }
}
