package tv.tiercast.core.plan.draft;

import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.site.Mend;

/** Starts a draft whose ledger no longer tells the whole truth: after a mend, or under a new lineup. */
public final class DraftRepairs {
    private DraftRepairs() {}

    /**
     * Starts each viewer that a mend lists from the tier that it is due, which is the one that it holds unless the mend says
     * otherwise. The records that the agent holds back count only for their admissions.
     */
    public static void mend(Draft draft, Mend mend) {
        int count = Math.min(mend.getViewerCount(), Math.min(mend.getChannelCount(), mend.getKbpsCount()));
        for (int row = 0; row < count; row++) {
            int slot = draft.ledger.slotOf(mend.getViewer(row));
            if (slot != Ledger.NONE) {
                draft.reseat(mendedSeat(draft, slot, mend, row));
            }
        }
    }

    private static Seat mendedSeat(Draft draft, int slot, Mend mend, int row) {
        Ledger ledger = draft.ledger;
        int committedKbps = ledger.kbps(slot);
        boolean arriving = mend.getChannel(row) != ledger.channel(slot) || mend.getKbps(row) < 0;
        int presentKbps = arriving ? committedKbps : mend.getKbps(row);
        boolean fallen = mend.getFallen() && !arriving && presentKbps <= committedKbps;
        // No survey has seen a viewer on a tier that it fell to, or on a channel that it does not have yet.
        long number = arriving || fallen ? Long.MAX_VALUE : ledger.number(slot);
        int link = draft.links.linkOf(ledger.viewer(slot), number, presentKbps);
        Seat seat = draft.seatAt(slot, arriving ? Seat.ARRIVING : presentKbps, link);

        int dueKbps = row < mend.getDueKbpsCount() ? mend.getDueKbps(row) : presentKbps;
        if (arriving && mend.getFallen()) {
            // The fallback could not lower it, and may have closed its group. The leader's plan for the cut stands in.
            dueKbps = Math.min(dueKbps, committedKbps);
        }
        int mostKbps = row < mend.getMostKbpsCount() ? mend.getMostKbps(row) : dueKbps;
        Ladder ladder = draft.lineup.ladder(seat.channel);
        boolean tierIsGone = ladder == null || (dueKbps > 0 && ladder.tierOf(dueKbps) < 0);
        // A lowering for the viewer's own link rests on expired reports, so it stands only if it may have been
        // delivered.
        boolean undelivered = row < mend.getMostKbpsCount() && mostKbps > committedKbps;
        boolean loweredForLink = committedKbps < dueKbps
                && !undelivered
                && (ledger.reason(slot) == Reason.OWN_LINK || ledger.reason(slot) == Reason.LOSS);
        seat.kbps = tierIsGone || (loweredForLink && !seat.isMeasured()) ? committedKbps : dueKbps;
        if (tierIsGone && ladder != null && seat.device >= 0 && !loweredForLink) {
            // The ledger's tier may be that of a cut which has ended, so it starts from the best that is left below its
            // own.
            int options = ladder.options(seat.device, dueKbps);
            int leftKbps = options == 0 ? 0 : ladder.kbps(Integer.SIZE - 1 - Integer.numberOfLeadingZeros(options));
            seat.kbps = leftKbps <= dueKbps ? Math.max(committedKbps, leftKbps) : committedKbps;
        }
        seat.entitledKbps = seat.kbps;
        seat.ceilingKbps = seat.isMeasured() ? seat.ceilingKbps : Math.min(mostKbps, seat.kbps);
        seat.fallen = fallen;
        seat.cause = fallen ? Seat.Cause.BUDGET : seat.kbps > committedKbps ? Seat.Cause.GRANT : Seat.Cause.OWN;
        return seat;
    }

    /** Counts as edited everyone whose group has a new address, and parks the viewers of withdrawn channels. */
    public static void followLineup(Draft draft) {
        Ledger ledger = draft.ledger;
        for (int slot = 0; slot < ledger.size(); slot++) {
            Ladder ladder = draft.lineup.ladder(ledger.channel(slot));
            int tier = ladder == null ? -1 : ladder.tierOf(ledger.kbps(slot));
            if (ladder == null || (tier >= 0 && !ladder.hasAddressOf(tier, ledger, slot))) {
                Seat seat = draft.seatOf(ledger.viewer(slot));
                draft.move(seat, ladder == null ? 0 : seat.kbps);
            }
        }
    }
}
