package tv.tiercast.core.plan;

import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Reason;

/**
 * Names the cause of a move that its viewer did not ask for, from what the move does for it and what the record is about.
 *
 * @param cut the budget fell below the load
 * @param scarce the budget was binding before the record
 * @param favouredLevel the first level for whose sake uplink was taken from others
 * @param survey of the site after the record; null if the budget played no part
 */
record Reasons(
        boolean cut,
        boolean newLineup,
        boolean scarce,
        int favouredLevel,
        @Nullable Survey survey) {
    static final Reasons ROUTINE = new Reasons(false, false, false, Levels.COUNT, null);

    /** {@code committedKbps} and {@code previous} are the ledger's. */
    Reason of(Seat seat, Ladder ladder, int committedKbps, Reason previous) {
        Demand demand = seat.demand();
        if (demand.options() == 0) {
            return Reason.CATALOG;
        }
        if (seat.kbps == 0) {
            return cut || seat.heldKbps <= 0 ? Reason.BUDGET : newLineup ? Reason.CATALOG : Reason.PRIORITY;
        }
        if (seat.heldKbps <= 0) {
            return seat.heldKbps == Seat.ARRIVING ? Reason.REQUESTED : Reason.RECOVERY;
        }
        if (seat.kbps == seat.heldKbps) {
            // Its group has a new address, or a mend takes back a move that never took effect.
            return seat.kbps == committedKbps ? Reason.CATALOG : Reason.HOLD_DOWN;
        }
        if (!demand.accepts(seat.heldTier())) {
            if ((ladder.playable(seat.device) & ladder.bitOf(seat.heldKbps)) == 0) {
                return Reason.CATALOG;
            }
            return LinkState.has(seat.link, LinkState.LOSSY) ? Reason.LOSS : Reason.OWN_LINK;
        }
        long before = demand.penalty(seat.heldTier());
        long after = demand.penalty(ladder.tierOf(seat.kbps));
        if (after > before && moreUplinkWouldHelp(seat)) {
            return !cut && favouredLevel < Levels.shortfall(seat.rank) ? Reason.PRIORITY : Reason.BUDGET;
        }
        return after >= before ? Reason.CONSOLIDATION : ofImprovement(seat, previous);
    }

    /** If not, it is max_groups that lowered the viewer. */
    private boolean moreUplinkWouldHelp(Seat seat) {
        Standing standing = survey == null ? null : survey.get(seat.channel);
        if (standing == null) {
            return false;
        }
        // An unmeasured viewer keeps its group even against a higher priority, which the levels do not show.
        int bestTiers = standing.menu.tiers(standing.menu.last());
        return standing.shortLevel() <= Levels.shortfall(seat.rank)
                || (bestTiers & seat.demand().pinned) != 0
                || seat.unpinned;
    }

    private Reason ofImprovement(Seat seat, Reason previous) {
        if (seat.kbps > seat.heldKbps
                && LinkState.has(seat.link, LinkState.TRIAL)
                && seat.kbps == LinkState.ceilingKbps(seat.link)) {
            return Reason.TRIAL;
        }
        if (newLineup) {
            return Reason.CATALOG;
        }
        if (seat.kbps < seat.heldKbps) {
            return seat.lossPpm > 0 ? Reason.LOSS : Reason.CONSOLIDATION;
        }
        return switch (previous) {
            case BUDGET, PRIORITY -> Reason.RECOVERY;
            case OWN_LINK, LOSS -> previous;
            default -> scarce ? Reason.RECOVERY : Reason.OWN_LINK;
        };
    }
}
