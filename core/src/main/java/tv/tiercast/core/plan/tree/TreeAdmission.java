package tv.tiercast.core.plan.tree;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.Draft;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.hold.SiteHolds;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Preference;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Reservation;

/**
 * Judges joins and channel changes on a tree. One is admitted if a tier fits on every link of its way, with higher priorities where
 * they are and beside the room that they wait for. Its own priority and lower ones may be lowered for that.
 */
final class TreeAdmission {
    /** Why a request is refused, and the link that has no room. */
    record Obstacle(Reason reason, int link) {}

    private final TreePlan plan;
    private final TreeShedding shedding;
    private final TreeRaising raising;
    private final TreeClaims claims;
    private final SiteHolds holds;
    private final Draft draft;

    TreeAdmission(TreePlan plan, TreeShedding shedding, TreeRaising raising, SiteHolds holds, Draft draft) {
        this.plan = plan;
        this.shedding = shedding;
        this.raising = raising;
        this.claims = new TreeClaims(plan);
        this.holds = holds;
        this.draft = draft;
    }

    /**
     * Gives an asker a picture in place of what it had, or else leaves the plan as it was.
     *
     * @param asker the seat's cohort, which is on the slate
     * @param frugal whether it stays on the cheapest tier until a review
     */
    @Nullable
    Obstacle admit(Seat seat, TreeCohort asker, @Nullable TreeCohort former, boolean frugal) {
        int mark = plan.mark();
        int keptLevel = Levels.shortfall(asker.rank) - 1;
        int bestCarried = asker.wish.bestOf(asker.feed.tiers() & asker.wish.options(), seat.heldTier());
        boolean takesNothing = asker.wish.penalty(bestCarried) == 0
                && (former == null || !former.feed.equals(asker.feed))
                && (!holds.wasScarce() || canFallWithOthers(asker, bestCarried));
        // A refusal would leave it where it is, so the room that it would free is nobody's to claim.
        asker.gone = true;
        long[] claimsKbps = claims.aboveKbps(takesNothing || !holds.wasScarce() ? 0 : asker.rank);
        asker.gone = false;
        KeptRoom kept =
                new KeptRoom(plan, asker, former, claimsKbps, claims.reservedKbps(refusedAbove(seat), draft.lineup));
        if (former != null) {
            plan.move(former, Preference.PARKED, false);
            former.gone = true;
        }
        Obstacle obstacle = seat(asker, tiersInTurn(asker, seat.heldTier(), keptLevel), seat.heldTier(), kept);
        if (obstacle == null) {
            raising.restore();
            if (!frugal && asker.tier != Preference.PARKED && asker.wish.penalty(asker.tier) > 0) {
                LinkRoom room = LinkRoom.under(plan, link -> holds.placingCapKbps(plan.tree, link, asker.rank));
                raising.offer(asker, room.beside(claimsKbps));
                raising.restore();
            }
            // The room that it has left may have resumed a higher priority, at its own cost.
            obstacle = asker.tier == Preference.PARKED ? new Obstacle(Reason.PRIORITY, asker.feed.link) : null;
        }
        if (obstacle != null) {
            plan.undo(mark);
            asker.gone = true;
            if (former != null) {
                former.gone = false;
            }
        }
        return obstacle;
    }

    /** Otherwise its device would keep a group open that the others could leave. */
    private static boolean canFallWithOthers(TreeCohort asker, int tier) {
        for (LinkFeed feed = asker.feed; feed != null; feed = feed.above) {
            if ((feed.withPictures(0, null) & asker.options() & ((2 << tier) - 1)) == 0) {
                return false;
            }
        }
        return true;
    }

    private List<Reservation> refusedAbove(Seat seat) {
        return holds.reservations(draft.ledger).stream()
                .filter(kept -> kept.getViewer() != seat.viewer && Priorities.rank(kept.getPriority()) < seat.rank)
                .toList();
    }

    /** The tier that it holds, and then the channel's open ones and its lowest, the cheapest first. */
    private List<Integer> tiersInTurn(TreeCohort asker, int heldTier, int keptLevel) {
        if (asker.stream != null && asker.stream.tier() != Preference.PARKED) {
            return tiersDownFrom(asker.stream.tier(), asker);
        }
        int held = asker.wish.accepts(heldTier) ? 1 << heldTier : 0;
        int tiers = held | asker.lowestOption() | (asker.wish.options() & asker.feed.channel.uplink.tiers());
        return IntStream.range(0, Ladder.MAX_TIERS)
                .filter(tier -> (tiers >> tier & 1) != 0)
                .boxed()
                .sorted(Comparator.comparingDouble(
                                (Integer tier) -> tier == heldTier ? -1 : costOf(asker, tier, keptLevel))
                        .thenComparingLong(asker.wish::penalty))
                .toList();
    }

    /**
     * The access node gives a box its channel's stream whether or not it is admitted. So a stream that does not fit the newcomer's line or
     * links is lowered, for all its boxes and whatever their priorities.
     */
    private static List<Integer> tiersDownFrom(int streamsTier, TreeCohort asker) {
        int tiers = (asker.options() & ((2 << streamsTier) - 1)) | asker.lowestOption();
        return IntStream.iterate(Ladder.MAX_TIERS - 1, tier -> tier >= 0, tier -> tier - 1)
                .filter(tier -> (tiers >> tier & 1) != 0)
                .boxed()
                .toList();
    }

    private double costOf(TreeCohort asker, int tier, int keptLevel) {
        double cost = 0;
        for (LinkFeed feed = asker.feed; feed != null; feed = feed.above) {
            long roomKbps = plan.budgetKbps(feed.link) - plan.floorKbps(feed.link, keptLevel + 1);
            cost += TreeRaising.price(roomKbps) * feed.costKbps((1 << tier) & ~feed.tiers());
        }
        return cost;
    }

    /** Puts it on the first of these tiers that fits. Otherwise it returns what stood in the way of its lowest, and the caller must undo. */
    private @Nullable Obstacle seat(TreeCohort asker, List<Integer> tiers, int heldTier, KeptRoom kept) {
        Obstacle ofLowest = null;
        for (int tier : tiers) {
            int mark = plan.mark();
            plan.move(asker, tier, false);
            Obstacle obstacle = fit(asker, tier != heldTier && 1 << tier != asker.lowestOption(), kept);
            if (obstacle == null) {
                return null;
            }
            plan.undo(mark);
            ofLowest = 1 << tier == asker.lowestOption() ? obstacle : ofLowest;
        }
        return ofLowest == null || ofLowest.reason() == Reason.PRIORITY ? ofLowest : seatByForce(asker, ofLowest, kept);
    }

    /** On its lowest tier, where the usual fit has found no room. */
    private @Nullable Obstacle seatByForce(TreeCohort asker, Obstacle obstacle, KeptRoom kept) {
        plan.move(asker, Integer.numberOfTrailingZeros(asker.lowestOption()), false);
        int mark = plan.mark();
        if (!GiveWay.to(asker, Levels.shortfall(asker.rank) - 1, plan)) {
            plan.undo(mark);
            if (obstacle.reason() != Reason.BUDGET || kept.isForARefusal() || !parksFor(asker)) {
                return obstacle;
            }
        }
        return priorityObstacle(kept, false);
    }

    /** Parks lower priorities, if the policy allows that and no higher priority loses a tier. */
    private boolean parksFor(TreeCohort asker) {
        int mark = plan.mark();
        return draft.lineup.mayPark(asker.rank)
                && shedding.fit(asker.feed.channel, Levels.parking(asker.rank)) == TreeShedding.FITS
                && plan.sparesSince(mark, asker.rank - 1);
    }

    private @Nullable Obstacle fit(TreeCohort asker, boolean aboveLowest, KeptRoom kept) {
        int keptLevel = Levels.shortfall(asker.rank) - 1;
        int lacking = shedding.fit(asker.feed.channel, keptLevel);
        if (lacking != TreeShedding.FITS) {
            return lacking == TreeShedding.TOO_MANY_GROUPS
                    ? new Obstacle(Reason.CONSOLIDATION, LinkTree.UPLINK)
                    : new Obstacle(Reason.BUDGET, lacking);
        }
        return priorityObstacle(kept, aboveLowest);
    }

    private static @Nullable Obstacle priorityObstacle(KeptRoom kept, boolean aboveLowest) {
        int taken = kept.takenOn(aboveLowest);
        return taken == Ledger.NONE ? null : new Obstacle(Reason.PRIORITY, taken);
    }
}
