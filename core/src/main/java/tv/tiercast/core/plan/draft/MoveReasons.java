package tv.tiercast.core.plan.draft;

import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.solve.Preference;
import tv.tiercast.protocol.Reasons;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteTiers;

/**
 * Names a move that its viewer did not ask for, from the {@link Seat.Cause} that decided it.
 *
 * @param favouredRank the highest priority that the record gave uplink to; none is 4
 * @param recovering a wave of recovery is under way
 */
public record MoveReasons(int favouredRank, boolean recovering) {
    Reason of(Seat seat, Ladder ladder, Draft draft) {
        Reason reason = ofCause(seat, ladder, draft);
        return reason == Reason.CATALOG ? ofLineup(seat, ladder, draft) : reason;
    }

    /** A site's lineup also changes with what its forwarder finds, when nobody has touched the configuration. */
    private static Reason ofLineup(Seat seat, Ladder ladder, Draft draft) {
        SiteTiers found = draft.lineup.tiers();
        SiteTiers before = draft.ledger.budget().getTiers();
        if ((ladder.deadIn(found) & ladder.bitOf(seat.heldKbps)) != 0) {
            return Reason.TIER_DEAD;
        }
        boolean sameStreams = found.getDeadList().equals(before.getDeadList())
                && found.getChargesList().equals(before.getChargesList());
        return sameStreams || draft.ledger.configVersion() != draft.lineup.version()
                ? Reason.CATALOG
                : Reason.STREAMS_CHANGED;
    }

    private Reason ofCause(Seat seat, Ladder ladder, Draft draft) {
        Preference wish = seat.wish();
        int held = seat.heldTier();
        if (wish.options() == 0
                || (seat.heldKbps > 0 && (held < 0 || (ladder.playable(seat.device) >> held & 1) == 0))) {
            return Reason.CATALOG;
        }

        if (isForBudget(seat, ladder, draft) && (seat.kbps == 0 || wish.accepts(seat.heldTier()))) {
            return favouredRank < seat.rank ? Reason.PRIORITY : Reason.BUDGET;
        }

        if (seat.heldKbps <= 0 || seat.kbps == 0 || seat.kbps == seat.heldKbps) {
            return seat.heldKbps == Seat.ARRIVING
                    ? Reason.REQUESTED
                    : seat.heldKbps == 0 && seat.kbps > 0 ? Reason.RECOVERY : Reason.CATALOG;
        }
        if (seat.cause == Seat.Cause.MATES || (!wish.accepts(held) && LinkState.isCrowded(seat.link))) {
            return Reason.SHARED_PORT;
        }
        if (!wish.accepts(seat.heldTier())) {
            return !seat.isMeasured()
                    ? Reason.CATALOG
                    : LinkState.has(seat.link, LinkState.LOSSY) ? Reason.LOSS : Reason.OWN_LINK;
        }
        boolean gains = wish.penalty(ladder.tierOf(seat.kbps)) < wish.penalty(seat.heldTier());
        return gains && seat.cause == Seat.Cause.GRANT ? ofGrant(seat, draft) : Reason.CONSOLIDATION;
    }

    /** A viewer that max_groups would have lowered anyway is lowered for budget if that leaves a group to spare. */
    private static boolean isForBudget(Seat seat, Ladder ladder, Draft draft) {
        return seat.cause == Seat.Cause.BUDGET
                || (seat.cause == Seat.Cause.GROUPS
                        && seat.kbps > 0
                        && seat.wish().penalty(ladder.tierOf(seat.kbps))
                                > seat.wish().penalty(seat.heldTier())
                        && Integer.bitCount(draft.openTiers(ladder)) < draft.lineup.maxGroups());
    }

    private Reason ofGrant(Seat seat, Draft draft) {
        Ledger ledger = draft.ledger;
        if (seat.sharesGroup) {
            return Reason.SHARED_PORT;
        }
        if (seat.kbps < seat.heldKbps) {
            return LinkState.lossPpm(seat.link) > 0 ? Reason.LOSS : Reason.CONSOLIDATION;
        }
        if (LinkState.has(seat.link, LinkState.TRIAL) && seat.kbps == seat.ceilingKbps) {
            return Reason.TRIAL;
        }
        if (draft.hasNewLineup()) {
            return Reason.CATALOG;
        }
        if (ledger.isRationed(seat.slot)) {
            boolean rides = ledger.groups().find(seat.channel, seat.kbps) != Ledger.NONE;
            return rides && !recovering ? Reason.CONSOLIDATION : Reason.RECOVERY;
        }
        // With no survey since the last move, it is the groups that have changed. The site may install both moves as
        // one.
        Reason last = ledger.reason(seat.slot);
        if ((last == Reason.CONSOLIDATION || Reasons.toldToViewer(last) == Reason.CATALOG)
                && ledger.number(seat.slot) > draft.links.surveyedVersion()) {
            return Reason.CONSOLIDATION;
        }
        return last == Reason.LOSS || last == Reason.SHARED_PORT ? last : Reason.OWN_LINK;
    }
}
