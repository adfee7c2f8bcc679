package tv.tiercast.core.plan.draft;

import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.solve.Preference;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.site.Mend;

/** Starts a draft whose ledger no longer tells the whole truth: after a mend, or under a new lineup. */
public final class Upheavals {
    private Upheavals() {}

    /**
     * Starts the viewers of records that the agent holds back from what they really hold. Their admissions stand. Without a
     * fresh measurement, a viewer gets no more than it holds and no more than it was last assigned. At a {@code scarce} site it has no right to more than that either, since the room may be owed to another.
     * When the held records are a cut that has ended, they count for nothing, and each viewer stays where it is.
     */
    public static void mend(Draft draft, Mend mend, boolean scarce) {
        Ledger ledger = draft.ledger;
        int count = Math.min(mend.getViewerCount(), Math.min(mend.getChannelCount(), mend.getKbpsCount()));
        for (int i = 0; i < count; i++) {
            int slot = ledger.slotOf(mend.getViewer(i));
            if (slot == Ledger.NONE) {
                continue;
            }
            int committedKbps = ledger.kbps(slot);
            boolean arriving = mend.getChannel(i) != ledger.channel(slot) || mend.getKbps(i) < 0;
            boolean fallen = mend.getFallen() && !arriving && mend.getKbps(i) <= committedKbps;
            // A viewer that holds nothing of its channel has never been surveyed on its committed tier.
            int link = arriving
                    ? draft.links.linkOf(mend.getViewer(i), Long.MAX_VALUE, committedKbps)
                    : draft.links.linkOf(
                            mend.getViewer(i), fallen ? Long.MAX_VALUE : ledger.number(slot), mend.getKbps(i));
            Seat seat = draft.seatAt(slot, arriving ? Seat.ARRIVING : mend.getKbps(i), link);
            // Only a fresh measurement undoes a lowering that was made for the viewer's own link.
            boolean forLink = committedKbps < seat.heldKbps
                    && (ledger.reason(slot) == Reason.OWN_LINK || ledger.reason(slot) == Reason.LOSS);
            boolean stays = (mend.hasUnheardCut() || mend.getFallen()) && !arriving && (seat.isMeasured() || !forLink);
            if (!seat.isMeasured()) {
                seat.ceilingKbps = Math.min(
                        i < mend.getMostKbpsCount() ? mend.getMostKbps(i) : Integer.MAX_VALUE,
                        arriving ? committedKbps : stays ? seat.heldKbps : Math.min(seat.heldKbps, committedKbps));
            }
            if (stays) {
                seat.fallen = fallen;
                seat.cause =
                        fallen ? Seat.Cause.BUDGET : seat.heldKbps > committedKbps ? Seat.Cause.GRANT : Seat.Cause.OWN;
            } else {
                seat.kbps = !scarce && seat.isMeasured() && committedKbps > 0 && seat.heldKbps > 0
                        ? seat.heldKbps
                        : committedKbps;
                seat.entitledKbps = scarce ? committedKbps : betterOf(draft, seat, committedKbps);
            }
            draft.reseat(seat);
        }
    }

    /** A viewer has a right both to what it holds and to what it was last assigned, as far as they are options. */
    private static int betterOf(Draft draft, Seat seat, int committedKbps) {
        Ladder ladder = draft.lineup.ladder(seat.channel);
        if (ladder == null || seat.heldKbps <= 0) {
            return committedKbps;
        }
        draft.classify(seat, ladder);
        Preference wish = seat.wish();
        boolean committedIsBetter = wish.penalty(ladder.tierOf(committedKbps)) < wish.penalty(seat.heldTier());
        return committedIsBetter && wish.accepts(seat.heldTier()) ? committedKbps : seat.heldKbps;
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
