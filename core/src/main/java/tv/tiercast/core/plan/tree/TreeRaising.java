package tv.tiercast.core.plan.tree;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Copies;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Preference;

/**
 * Improves a plan that fits, one level at a time. A step gives one tier to those of one rank behind one link who gain by it, and
 * {@link TreeShedding} then takes the room from later levels. The smallest step is the very case of a passed-over viewer, so the
 * {@code priority} promise holds once none is left. Each step improves the plan, so that comes about.
 */
final class TreeRaising {
    /** A step costs what it takes from its own level. What it takes from later ones only decides between equals. */
    private static final double LATER_WEIGHT = 0.01;

    private static final long LEAST_ROOM_KBPS = 100;
    private static final int UNKNOWN = -1;

    /** @param whole it is for all behind the feed's link, and not just for those whose last link that is */
    private record Step(LinkFeed feed, boolean whole, int tier, double gainPerCost, int listing) {}

    private static final Comparator<Step> BEST_FIRST = (a, b) -> Double.compare(b.gainPerCost, a.gainPerCost);

    private final TreePlan plan;
    private final TreeShedding shedding;
    private final boolean onlyAwaited;
    private final PriorityQueue<Step> steps = new PriorityQueue<>(BEST_FIRST);

    /** The links that have had no room for a step. */
    private final BitSet shortLinks = new BitSet();

    /** What a kbit/s costs on each link. The tightest counts most by far. */
    private final double[] prices;

    /** What each link has left for the level. */
    private final long[] limitsKbps;

    // What is being raised.
    private int level;
    private int rank;
    private boolean offered;
    private int listedTiers;
    private boolean wantsRides;
    private boolean ridesWeighed;
    private @Nullable TreeCohort only;
    private LinkRoom room = LinkRoom.ALL;

    // Of the step that is being weighed. For each depth, the cohorts that leave each tier.
    private final int[][] leavers = new int[LinkTree.MAX_DEPTH + 2][Ladder.MAX_TIERS];

    private double gain;
    private double cost;
    private boolean fits;

    TreeRaising(TreePlan plan, TreeShedding shedding) {
        this(plan, shedding, false);
    }

    /** For a trial of what viewers wait for. */
    static TreeRaising ofClaims(TreePlan plan) {
        return new TreeRaising(plan, TreeShedding.withoutRides(plan), true);
    }

    private TreeRaising(TreePlan plan, TreeShedding shedding, boolean onlyAwaited) {
        this.onlyAwaited = onlyAwaited;
        this.plan = plan;
        this.shedding = shedding;
        prices = new double[plan.tree.size()];

        limitsKbps = new long[plan.tree.size()];
    }

    /** Resumes the parked, and gives back what viewers are entitled to, until nobody can have more of that. */
    void restore() {
        shedding.takeBackRides();
        int unchanged = 0;
        for (int next = 0; unchanged < Levels.COUNT; next = (next + 1) % Levels.COUNT) {
            unchanged = next != Levels.ABOVE_LINK && restore(next) ? 0 : unchanged + 1;
        }
    }

    /** A tier above a viewer's own may be all that has room. That is an offer in all but name, so it leaves what is claimed. */
    private boolean restore(int atLevel) {
        wantsRides = false;
        boolean any = raise(atLevel, plan.channels, false, null, LinkRoom.ALL);
        if (wantsRides) {
            ridesWeighed = true;
            any |= raise(
                    atLevel, plan.channels, false, null, LinkRoom.ALL.beside(new TreeClaims(plan).aboveKbps(rank)));
            ridesWeighed = false;
        }
        return any;
    }

    /** Offers room to a rank's viewers that have a picture, and returns whether any has gained. */
    boolean offer(int toRank, List<FedChannel> channels, LinkRoom within) {
        return raise(Levels.shortfall(toRank), channels, true, null, within);
    }

    void offer(TreeCohort asker, LinkRoom within) {
        raise(Levels.shortfall(asker.rank), List.of(asker.feed.channel), true, asker, within);
    }

    /** The links that have had no room for a step so far. */
    BitSet shortLinks() {
        return shortLinks;
    }

    /** What a kbit/s costs on a link, for a level that has so much left there. */
    static double price(long roomKbps) {
        double kbps = (double) Math.max(LEAST_ROOM_KBPS, roomKbps);
        return 1 / (kbps * kbps);
    }

    private boolean raise(
            int atLevel, List<FedChannel> channels, boolean isOffer, @Nullable TreeCohort alone, LinkRoom within) {
        level = atLevel;
        rank = level <= Levels.LAST_PARKING ? level : level - Levels.shortfall(0);
        offered = isOffer;
        only = alone;
        room = within;
        for (int link = 0; link < prices.length; link++) {
            limitsKbps[link] = room.limitKbps(plan, link);
            prices[link] = price(limitsKbps[link] - plan.floorKbps(link, level));
        }
        for (FedChannel channel : channels) {
            if (offered || channel.owes(level)) {
                list(channel);
            }
        }
        boolean any = false;
        while (!steps.isEmpty()) {
            Step step = steps.remove();
            FedChannel channel = step.feed.channel;
            if (step.listing == channel.listing && weigh(step.feed, step.whole, step.tier) && take(step)) {
                any = true;
                list(channel);
            }
        }
        return any;
    }

    /** The tiers that a cohort would gain by. The parked get a picture for the least that they can. */
    private int wanted(TreeCohort cohort) {
        if (cohort.rank != rank
                || cohort.gone
                || (only != null && !only.equals(cohort))
                || (cohort.tier == Preference.PARKED) != (level <= Levels.LAST_PARKING)) {
            return 0;
        }
        return cohort.tier == Preference.PARKED
                ? cohort.lowestOption() | (cohort.options() & cohort.feed.tiers())
                : preferenceOf(cohort).betterThan(cohort.tier) & cohort.options() & (onlyAwaited ? cohort.awaited : -1);
    }

    private Preference preferenceOf(TreeCohort cohort) {
        return offered ? cohort.wish : cohort.wish.contentWith(cohort.entitled);
    }

    private void list(FedChannel channel) {
        channel.listing++;
        int fitting = UNKNOWN;
        List<TreeCohort> cohorts = channel.uplink.behind;
        for (int i = 0; i < cohorts.size(); i++) {
            int tiers = wanted(cohorts.get(i));
            fitting = tiers != 0 && fitting == UNKNOWN ? tiersWithUplinkRoom(channel.uplink) : fitting;
            if (keepFitting(tiers, fitting) != 0) {
                listedTiers = fitting;
                list(channel.uplink);
                return;
            }
        }
    }

    private int keepFitting(int tiers, int fitting) {
        if ((tiers & ~fitting) != 0) {
            shortLinks.set(LinkTree.UPLINK);
        }
        return tiers & fitting;
    }

    /** Those that would fit if the rank left all its others. After a deep cut, few do. */
    private int tiersWithUplinkRoom(LinkFeed uplink) {
        long others = uplink.tiersByRank() & ~LinkFeed.bitsOf(rank);
        long mostKbps = uplink.floorKbps(uplink.tiersByRank(), level)
                + Math.max(0, limitsKbps[LinkTree.UPLINK] - plan.floorKbps(LinkTree.UPLINK, level));
        int fitting = 0;
        for (int tier = 0; tier < uplink.channel.ladder.size(); tier++) {
            fitting |= uplink.floorKbps(others | LinkFeed.bit(rank, tier), level) <= mostKbps ? 1 << tier : 0;
        }
        return fitting;
    }

    /** Queues the steps from a feed down, and returns the tiers that are wanted there. */
    private int list(LinkFeed feed) {
        int own = 0;
        for (int i = 0; i < feed.own.size(); i++) {
            own |= wanted(feed.own.get(i));
        }
        int any = own;
        int shared = 0;
        for (int i = 0; i < feed.branches.size(); i++) {
            int more = list(feed.branches.get(i));
            shared |= any & more;
            any |= more;
        }
        queue(feed, false, own);
        queue(feed, true, feed.above == null && isCrowded(feed.channel) ? any : shared);
        return any;
    }

    private boolean isCrowded(FedChannel channel) {
        return Integer.bitCount(channel.uplink.tiers()) >= plan.maxGroups;
    }

    private void queue(LinkFeed feed, boolean whole, int tiers) {
        for (int rest = keepFitting(tiers, listedTiers); rest != 0; rest &= rest - 1) {
            int tier = Integer.numberOfTrailingZeros(rest);
            if (weigh(feed, whole, tier)) {
                steps.add(new Step(feed, whole, tier, gain / Math.max(cost, Float.MIN_NORMAL), feed.channel.listing));
            }
        }
    }

    /** Works out a step's gain and cost. Returns false if it surely does not fit, whatever later levels give up. */
    private boolean weigh(LinkFeed feed, boolean whole, int tier) {
        gain = 0;
        cost = 0;
        fits = true;
        int left = weighBehind(feed, whole, tier, 0);
        long uplinkTiers = 0;
        for (LinkFeed next = feed; next != null && fits && gain > 0; next = next.above) {
            uplinkTiers = weighOn(next, tier, left, leavers[0]);
        }
        return fits
                && gain > 0
                && (level <= Levels.LAST_PARKING
                        || sharesOutGroups(feed, whole)
                        || Integer.bitCount(LinkFeed.tiersThrough(uplinkTiers, rank)) <= plan.maxGroups);
    }

    /** A channel that may have no more groups must share them out, so a step for its whole audience may lower equals. */
    private static boolean sharesOutGroups(LinkFeed feed, boolean whole) {
        return whole && feed.above == null;
    }

    /** Weighs the links below a feed, counts the cohorts that would move, and returns the tiers that they leave. */
    private int weighBehind(LinkFeed feed, boolean whole, int tier, int depth) {
        int left = 0;
        for (int i = 0; i < feed.own.size(); i++) {
            TreeCohort cohort = feed.own.get(i);
            if ((wanted(cohort) >> tier & 1) == 0) {
                continue;
            }
            if (cohort.tier == Preference.PARKED) {
                gain += cohort.viewers;
            } else {
                Preference preference = preferenceOf(cohort);
                gain += (double) (preference.penalty(cohort.tier) - preference.penalty(tier)) * cohort.viewers;
                left = addLeavers(depth, left, cohort.tier, 1);
            }
        }
        for (int i = 0; whole && fits && i < feed.branches.size(); i++) {
            LinkFeed branch = feed.branches.get(i);
            double gainBefore = gain;
            int leftThere = weighBehind(branch, true, tier, depth + 1);
            if (gain > gainBefore) {
                weighOn(branch, tier, leftThere, leavers[depth + 1]);
            }
            for (int rest = leftThere; rest != 0; rest &= rest - 1) {
                int from = Integer.numberOfTrailingZeros(rest);
                left = addLeavers(depth, left, from, leavers[depth + 1][from]);
            }
        }
        return left;
    }

    private int addLeavers(int depth, int left, int tier, int cohorts) {
        leavers[depth][tier] = cohorts + ((left >> tier & 1) == 0 ? 0 : leavers[depth][tier]);
        return left | 1 << tier;
    }

    /** Weighs one link, and returns the tiers that its ranks would have. */
    private long weighOn(LinkFeed feed, int tier, int left, int[] cohortsByTier) {
        long after =
                (Copies.isShared(feed.copy) ? feed.tiersByRankOn(tier) : feed.tiersByRank()) | LinkFeed.bit(rank, tier);
        for (int rest = left; rest != 0; rest &= rest - 1) {
            int from = Integer.numberOfTrailingZeros(rest);
            after &= cohortsByTier[from] == feed.cohorts(from, rank) ? ~LinkFeed.bit(rank, from) : -1;
        }
        int addedKbps = feed.floorKbps(after, level) - feed.floorKbps(feed.tiersByRank(), level);

        if (addedKbps > 0 && plan.floorKbps(feed.link, level) + addedKbps > limitsKbps[feed.link]) {
            fits = false;
            shortLinks.set(feed.link);
        } else {
            cost += prices[feed.link] * (addedKbps + LATER_WEIGHT * feed.costKbps((1 << tier) & ~feed.tiers()));
        }
        return after;
    }

    private boolean take(Step step) {
        int mark = plan.mark();
        List<TreeCohort> gainers = new ArrayList<>();
        for (TreeCohort cohort : step.whole ? step.feed.behind : step.feed.own) {
            if ((wanted(cohort) >> step.tier & 1) != 0) {
                gainers.add(cohort);
            }
        }
        if (!offered
                && !ridesWeighed
                && level > Levels.LAST_PARKING
                && gainers.stream().anyMatch(cohort -> plan.ridesPastWaiting(cohort, step.tier))) {
            wantsRides = true;
            return false;
        }
        LinkRoom.Bounds bounds = room.boundsOfStep(plan, rank);
        gainers.forEach(cohort -> plan.move(cohort, step.tier, false));
        int raised = plan.mark();
        boolean lowersEquals = level > Levels.LAST_PARKING && sharesOutGroups(step.feed, step.whole);
        int lacking = shedding.regroup(step.feed.channel, lowersEquals ? level - 1 : level, true)
                ? shedding.fitLinks(level)
                : TreeShedding.TOO_MANY_GROUPS;
        // A rider may have been put on a link that is held or claimed, where the step itself needs no room.
        boolean anotherWay = lacking != TreeShedding.FITS || plan.anyRodeSince(raised, level);
        lacking = lacking == TreeShedding.FITS ? bounds.exceededOn() : lacking;
        if (lacking != TreeShedding.FITS && anotherWay && !step.whole) {
            plan.undo(raised);
            lacking = GiveWay.to(gainers.get(0), level, plan) ? bounds.exceededOn() : lacking;
        }
        if (lacking == TreeShedding.FITS && plan.isBetterThanAt(mark)) {
            return true;
        }
        if (lacking >= 0) {
            shortLinks.set(lacking);
        }
        plan.undo(mark);
        return false;
    }
}
