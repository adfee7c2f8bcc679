package tv.tiercast.core.plan.draft;

import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;

/** Starts a draft whose ledger no longer tells the whole truth: at an opening, or under a new lineup. */
public final class DraftRepairs {
    private DraftRepairs() {}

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
