package tv.tiercast.core.plan.ration;

import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.ChannelAudience;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.hold.SiteHolds;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.site.SiteRequest;

/** Judges one request while the budget binds. It seats the viewer for the least uplink; making room comes afterwards. */
final class Admission {
    /**
     * Why a request cannot be admitted as things stand.
     *
     * @param takenKbps what it would take of the room that higher priorities wait to be raised into; 0 if that is not why
     */
    record Obstacle(Refusal refusal, long takenKbps) {}

    private final SurveyedDraft site;
    private final Draft draft;
    private final WaitingClaims claims;
    private final SiteHolds holds;

    Admission(SurveyedDraft site, WaitingClaims claims, SiteHolds holds) {
        this.site = site;
        this.draft = site.draft;
        this.claims = claims;
        this.holds = holds;
    }

    /** Puts the viewer of a join or channel change in its new seat, or else leaves the draft as it is and says why. */
    @Nullable
    Obstacle seat(SiteRequest request, Seat present, Seat seat, WaitingClaims.Above[] above) {
        // With higher priorities where they are, and everyone else on its lowest tier.
        int level = Levels.shortfall(seat.rank) - 1;
        long reservedKbps = claims.reservedKbps(seat.rank, seat.viewer);
        long[] stayKbps = claims.stayKbps(seat.rank);
        long keptKbps = site.survey.keptKbps(level);
        long floorKbps = site.survey.keptKbps(Levels.LAST_PARKING);
        swap(present, seat);
        if (!present.isAbsent() && present.rank < seat.rank) {
            // It leaves a channel's priority behind, and with it room in which a refused request may now fit.
            reservedKbps = Math.max(reservedKbps, claims.reservedKbps(seat.rank, seat.viewer));
        }
        long budgetKbps = holds.budgetKbps();
        long lackedKbps = site.survey.keptKbps(level) - budgetKbps;
        long floorAfterKbps = site.survey.keptKbps(Levels.LAST_PARKING);
        long ofReservedKbps = Math.max(
                excess(keptKbps, site.survey.keptKbps(level), budgetKbps - reservedKbps),
                excess(floorKbps, floorAfterKbps, budgetKbps - reservedKbps));
        // A channel change may cost nothing beside the priority next above it, and still cost a higher one.
        long ofClaimedKbps = 0;
        long takenKbps = 0;
        long[] stayAfterKbps = claims.stayKbps(seat.rank);
        for (int higher = 0; higher < seat.rank; higher++) {
            long claimedKbps = above[higher + 1].keptKbps();
            long limitKbps = budgetKbps - reservedKbps - claimedKbps;
            long excessKbps = claimedKbps == 0 ? 0 : excess(stayKbps[higher], stayAfterKbps[higher], limitKbps);
            ofClaimedKbps = Math.max(ofClaimedKbps, excessKbps);
            takenKbps = Math.max(takenKbps, excessKbps == 0 ? 0 : stayAfterKbps[higher] - stayKbps[higher]);
        }

        ChannelSurvey entered = site.surveyOf(seat.channel);
        boolean parks = lackedKbps > 0 && reservedKbps == 0 && mayParkFor(seat.rank);
        Obstacle obstacle;
        if (!entered.menu.parksNobody(entered.menu.last())) {
            // Its device shares no tier with the others', and the channel may have no more groups.
            obstacle = new Obstacle(
                    RequestScreening.refusal(request, Reason.CONSOLIDATION).build(), 0);
        } else if (lackedKbps > 0 && !parks) {
            obstacle = new Obstacle(refusal(request, seat, Reason.BUDGET, lackedKbps), 0);
        } else if (ofReservedKbps > 0 && !parks) {
            obstacle = new Obstacle(refusal(request, seat, Reason.PRIORITY, ofReservedKbps), 0);
        } else if (ofClaimedKbps > 0) {
            obstacle = new Obstacle(refusal(request, seat, Reason.PRIORITY, ofClaimedKbps), takenKbps + reservedKbps);
        } else if (!parks && needsWantedRegrouping(seat.rank, stayKbps, stayAfterKbps)) {
            long overKbps = stayAfterKbps[seat.rank - 1] - budgetKbps;
            obstacle = new Obstacle(refusal(request, seat, Reason.PRIORITY, overKbps), 0);
        } else {
            site.useOpenGroups(site.audience(entered.ladder));
            return null;
        }
        swap(seat, present);
        return obstacle;
    }

    /**
     * Room that regrouping frees is free for higher priorities too. So if a request needs it, and they could use it, this
     * regroups without the request, and returns whether anyone moved.
     */
    boolean regroupsFor(SiteRequest request, Seat present) {
        Seat seat = draft.seatFor(request);
        long budgetKbps = holds.budgetKbps();
        long loadKbps = draft.loadKbps();
        long leastKbps = site.survey.keptKbps(Levels.LAST);
        long wasteKbps = loadKbps - leastKbps;
        if (wasteKbps <= 0
                || loadKbps + draft.cache.topKbps <= budgetKbps
                || !claims.anyPassedOver(0, seat.rank, budgetKbps + wasteKbps)) {
            return false;
        }
        int level = Levels.shortfall(seat.rank) - 1;
        swap(present, seat);
        long overKbps = site.survey.keptKbps(level) > budgetKbps ? 0 : draft.loadKbps() - budgetKbps;
        swap(seat, present);
        if (overKbps > 0) {
            site.fit(Math.max(leastKbps, loadKbps - overKbps), SiteSurvey.Fit.AS_THEY_STAND);
        }
        return draft.loadKbps() < loadKbps;
    }

    /**
     * Whether a seated request fits only if higher priorities are regrouped, and they could use that room. {@link #regroupsFor}
     * cannot free it first if a lower viewer is entitled to their group, so it is left for the next review to give them.
     */
    private boolean needsWantedRegrouping(int rank, long[] stayKbps, long[] stayAfterKbps) {
        long budgetKbps = holds.budgetKbps();
        if (rank == 0 || excess(stayKbps[rank - 1], stayAfterKbps[rank - 1], budgetKbps) == 0) {
            return false;
        }
        long regroupedKbps = stayAfterKbps[rank - 1] - site.survey.keptKbps(Levels.shortfall(rank) - 1);
        long takenKbps = stayAfterKbps[rank - 1] - stayKbps[rank - 1];
        return claims.anyPassedOver(0, rank, budgetKbps + regroupedKbps + takenKbps);
    }

    /**
     * Whether the policy lets the next fit park lower priorities for a request that has been seated, and that is enough. A fit
     * lowers everyone before it parks anyone, so no higher priority may have a tier to lose.
     */
    private boolean mayParkFor(int rank) {
        return draft.lineup.mayPark(rank)
                && site.survey.keptKbps(Levels.parking(rank)) <= holds.budgetKbps()
                && (rank == 0
                        || site.survey.channels.stream().noneMatch(channel -> hasHigherAboveLowest(channel, rank)));
    }

    private boolean hasHigherAboveLowest(ChannelSurvey channel, int rank) {
        ChannelAudience audience = site.audience(channel.ladder);
        for (int i = 0; i < audience.size(); i++) {
            Seat seat = audience.seat(i);
            if (seat.rank < rank
                    && audience.tierOf(seat)
                            > Integer.numberOfTrailingZeros(seat.wish().options())) {
                return true;
            }
        }
        return false;
    }

    /** How far a cost that has grown is past its limit. */
    private static long excess(long beforeKbps, long afterKbps, long limitKbps) {
        return afterKbps > beforeKbps ? Math.max(0, afterKbps - limitKbps) : 0;
    }

    /** It needs its whole lowest tier, which is what is then kept for it. */
    private Refusal refusal(SiteRequest request, Seat seat, Reason reason, long lackedKbps) {
        Ladder ladder = site.surveyOf(seat.channel).ladder;
        int neededKbps =
                ladder.costKbps(Integer.numberOfTrailingZeros(seat.wish().options()));
        return RequestScreening.refusal(request, reason)
                .setPriority(Priorities.ofRank(seat.rank))
                .setDevice(request.getDevice())
                .setNeededKbps(neededKbps)
                .setFreeKbps(lackedKbps == 0 ? 0 : (int) Math.max(0, neededKbps - lackedKbps))
                .build();
    }

    /** Puts one seat of a viewer in the place of another, and surveys their channels. */
    void swap(Seat present, Seat next) {
        ChannelAudience left = audienceOf(present);
        ChannelAudience entered = audienceOf(next);
        if (left != null) {
            left.remove(present);
        }
        draft.replace(present, next);
        if (entered != null) {
            if (next.heldKbps == Seat.ARRIVING && next.slot() == Ledger.NONE) {
                draft.seatCheaply(next, entered.ladder);
            }
            entered.add(next);
            site.survey(entered);
        }
        if (left != null && next.channel != present.channel) {
            site.survey(left);
        }
    }

    private @Nullable ChannelAudience audienceOf(Seat seat) {
        Ladder ladder = draft.lineup.ladder(seat.channel);
        return ladder == null ? null : site.audience(ladder);
    }
}
