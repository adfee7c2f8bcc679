package tv.tiercast.core.plan.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Copies;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Preference;

/**
 * Fits a plan to max_groups and to every link, from the homes towards the uplink. A step takes one group off one link, by moving
 * all its members behind that link. It may add to the links above, whose turn is still to come, but never overfills one below.
 * The steps that harm the latest level go first, and among those the one that loses least per kbit/s.
 */
final class TreeShedding {
    /** {@link #fit} has succeeded. */
    static final int FITS = -1;

    /** It has failed for max_groups. */
    static final int TOO_MANY_GROUPS = -2;

    /** As a kept level, it lets anyone be harmed. */
    static final int NO_LEVEL = -1;

    /** In place of a tier, for members that can play different ones: each takes the next that it can. */
    private static final int APART = -2;

    private static final int HARMLESS = Levels.COUNT;

    /** Harm at later levels only decides between steps that are otherwise equal. */
    private static final double LATER_WEIGHT = 1e-6;

    /** @param level the first that it harms */
    record Step(LinkFeed feed, int from, int to, int level, double price, int savedKbps) implements Comparable<Step> {
        @Override
        public int compareTo(Step other) {
            return compare(level, price, savedKbps, other);
        }

        static int compare(int level, double price, int savedKbps, Step other) {
            return level != other.level
                    ? other.level - level
                    : price != other.price ? Double.compare(price, other.price) : other.savedKbps - savedKbps;
        }
    }

    private final TreePlan plan;

    private final boolean raisesAnyone;

    // Of the feed that is being looked at, by the tier that its viewers have.
    private final double[][] lossByTierAndRank = new double[Ladder.MAX_TIERS][Ladder.MAX_TIERS * Priorities.COUNT];
    private final int[][] viewersByRank = new int[Ladder.MAX_TIERS][Priorities.COUNT];
    private final int[] optionsOfAll = new int[Ladder.MAX_TIERS];
    private final int[] optionsOfAny = new int[Ladder.MAX_TIERS];

    private @Nullable Step best;

    /** The best of those that need another group of the channel closed. */
    private @Nullable Step bestCrowding;

    TreeShedding(TreePlan plan) {
        this(plan, true);
    }

    private TreeShedding(TreePlan plan, boolean raisesAnyone) {
        this.plan = plan;
        this.raisesAnyone = raisesAnyone;
    }

    /** For a trial of what viewers wait for. Nobody waits for a ride, though it may leave a higher priority on a dearer tier. */
    static TreeShedding withoutRides(TreePlan plan) {
        return new TreeShedding(plan, false);
    }

    /** Fits the whole plan, whoever that harms. */
    void fitAll() {
        plan.channels.forEach(channel -> regroup(channel, NO_LEVEL, true));
        fitLinks(NO_LEVEL);
    }

    /**
     * Fits a plan that fitted until viewers of one channel were moved, with no harm through a level. Returns {@link #FITS}, or else
     * {@link #TOO_MANY_GROUPS} or the link that lacks room, and the caller must then undo the moves.
     */
    int fit(FedChannel moved, int keptLevel) {
        return regroup(moved, keptLevel, true) ? fitLinks(keptLevel) : TOO_MANY_GROUPS;
    }

    /** A ride can tie a kept priority to a group that has no room. So what fails with rides is tried again without. */
    int fitLinks(int keptLevel) {
        int mark = plan.mark();
        int lacking = fitLinks(keptLevel, raisesAnyone);
        if (lacking == FITS || !raisesAnyone || !plan.anyRodeSince(mark, keptLevel)) {
            return lacking;
        }
        plan.undo(mark);
        return fitLinks(keptLevel, false);
    }

    private int fitLinks(int keptLevel, boolean rides) {
        for (int link = plan.tree.size() - 1; link >= 0; link--) {
            if (plan.isOver(link) && !lower(link, plan.budgetKbps(link), keptLevel, rides)) {
                return link;
            }
        }
        return FITS;
    }

    /** Takes off a link all that it can without harm to anyone. The links above it may be left overfull. */
    void consolidate(int link) {
        lower(link, 0, Levels.LAST, true);
    }

    /** Closes a channel's groups until it is within max_groups, and returns whether it could. */
    boolean regroup(FedChannel channel, int keptLevel, boolean rides) {
        while (Integer.bitCount(channel.uplink.tiers()) > plan.maxGroups) {
            Step step = search(channel.uplink, true, rides);
            if (step != null && step.level > keptLevel && !tryMove(step, true)) {
                step = search(channel.uplink, true, false);
                if (step != null && step.level > keptLevel) {
                    move(step, true);
                }
            }
            if (step == null || step.level <= keptLevel) {
                return false;
            }
        }
        return true;
    }

    private boolean lower(int link, long toKbps, int keptLevel, boolean rides) {
        List<Step> first = new ArrayList<>();
        for (LinkFeed feed : plan.feedsOn(link)) {
            offer(first, feed, keptLevel, rides);
        }
        PriorityQueue<Step> steps = new PriorityQueue<>(first);
        while (plan.loadKbps(link) > toKbps && !steps.isEmpty()) {
            Step step = steps.remove();
            if (tryMove(step, false)) {
                regroup(step.feed.channel, NO_LEVEL, false);
            } else {
                step.feed.bestStep = search(step.feed, false, false);
            }
            offer(steps, step.feed, keptLevel, rides);
        }
        return plan.loadKbps(link) <= toKbps;
    }

    private void offer(Collection<Step> steps, LinkFeed feed, int keptLevel, boolean rides) {
        if (feed.bestStepVersion != feed.channel.version) {
            feed.bestStep = search(feed, false, true);
            feed.bestStepVersion = feed.channel.version;
        }
        Step step = feed.bestStep;
        if (step != null && !rides) {
            int keptRank = keptLevel - Levels.shortfall(0);
            int kept = keptRank < 0 ? 0 : LinkFeed.tiersThrough(feed.tiersByRank(), keptRank);
            step = step.to > step.from || (kept >> step.from & 1) != 0 ? search(feed, ~kept, false, false) : step;
        }
        if (step != null && step.level > keptLevel) {
            steps.add(step);
        }
    }

    /** Makes a step, unless it overfills a link below its own, or spends room there that a higher priority may wait for. */
    private boolean tryMove(Step step, boolean regrouped) {
        if (step.to > step.from && (!raisesAnyone || ridesPastWaiting(step))) {
            return false;
        }
        int mark = plan.mark();
        move(step, regrouped);
        if (mayAddBelow(step.feed, step.from, step.to) && anyOverBelow(step.feed)) {
            plan.undo(mark);
            return false;
        }
        return true;
    }

    private boolean ridesPastWaiting(Step step) {
        return step.feed.behind.stream()
                .anyMatch(cohort -> cohort.tier == step.from && plan.ridesPastWaiting(cohort, step.to));
    }

    /** Puts riders back, where that fits, if those whom they rode with have moved on and left them in room that is waited for. */
    void takeBackRides() {
        for (List<TreeCohort> riders : plan.ridersByGroup()) {
            if (riders.stream().anyMatch(rider -> plan.ridesPastWaiting(rider, rider.tier))) {
                int mark = plan.mark();
                riders.forEach(rider -> plan.move(rider, rider.entitled, false));
                if (!plan.fits()) {
                    plan.undo(mark);
                }
            }
        }
    }

    private static boolean mayAddBelow(LinkFeed feed, int from, int to) {
        int[] costsKbps = feed.channel.costsKbps(LinkTree.UPLINK + 1);
        return to == APART || (to != Preference.PARKED && costsKbps[to] > costsKbps[from]);
    }

    private boolean anyOverBelow(LinkFeed feed) {
        for (LinkFeed branch : feed.branches) {
            if (plan.isOver(branch.link) || anyOverBelow(branch)) {
                return true;
            }
        }
        return false;
    }

    private void move(Step step, boolean regrouped) {
        int open = step.feed.tiers();
        for (TreeCohort cohort : step.feed.behind) {
            if (cohort.tier == step.from) {
                int entitled = cohort.entitled;
                plan.move(cohort, step.to == APART ? tierApart(cohort, open) : step.to, regrouped);
                cohort.entitled = entitled; // a ride is no offer
            }
        }
    }

    private static int tierApart(TreeCohort cohort, int open) {
        int lower = cohort.options() & open & ((1 << cohort.tier) - 1);
        return 31 - Integer.numberOfLeadingZeros(lower | cohort.lowestOption());
    }

    private @Nullable Step search(LinkFeed feed, boolean closes, boolean rides) {
        return search(feed, -1, closes, rides);
    }

    /**
     * A feed's best step, if it has any.
     *
     * @param movable the tiers that it may take off
     * @param closes it must leave the channel fewer groups, whatever that saves
     * @param rides it may add to the links below
     */
    private @Nullable Step search(LinkFeed feed, int movable, boolean closes, boolean rides) {
        best = null;
        bestCrowding = null;
        int open = feed.tiers();
        tally(feed, open);
        for (int rest = open & movable; rest != 0; rest &= rest - 1) {
            int from = Integer.numberOfTrailingZeros(rest);
            int below = (1 << from) - 1;
            for (int to = optionsOfAll[from] & (closes ? open : open | below) & ~(1 << from); to != 0; to &= to - 1) {
                int tier = Integer.numberOfTrailingZeros(to);
                if ((rides && !Copies.isShared(feed.copy)) || !mayAddBelow(feed, from, tier)) {
                    consider(feed, from, tier, 1 << tier, lossByTierAndRank[from], tier * Priorities.COUNT, closes);
                }
            }
            if (rides && ((optionsOfAny[from] ^ optionsOfAll[from]) & below) != 0) {
                considerApart(feed, from, closes);
            }
            considerParking(feed, from, closes);
        }
        Step plain = best;
        Step crowding = bestCrowding;
        if (crowding != null && (plain == null || crowding.level > plain.level)) {
            crowding = withRegrouping(crowding);
            return crowding != null && (plain == null || crowding.compareTo(plain) < 0) ? crowding : plain;
        }
        return plain;
    }

    private void tally(LinkFeed feed, int open) {
        for (int rest = open; rest != 0; rest &= rest - 1) {
            int tier = Integer.numberOfTrailingZeros(rest);
            Arrays.fill(lossByTierAndRank[tier], 0, feed.channel.ladder.size() * Priorities.COUNT, 0);
            Arrays.fill(viewersByRank[tier], 0);
            optionsOfAll[tier] = -1;
            optionsOfAny[tier] = 0;
        }
        for (int i = 0; i < feed.behind.size(); i++) {
            TreeCohort cohort = feed.behind.get(i);
            if (cohort.tier != Preference.PARKED) {
                viewersByRank[cohort.tier][cohort.rank] += cohort.viewers;
            }
        }
        // A shared stream also changes for its boxes behind other links.
        SharedStream stream = feed.channel.streamOf(feed.copy);
        List<TreeCohort> moved = stream == null ? feed.behind : stream.cohorts;
        for (int i = 0; i < moved.size(); i++) {
            TreeCohort cohort = moved.get(i);
            int from = cohort.tier;
            if (from != Preference.PARKED) {
                int options = cohort.options();
                optionsOfAll[from] &= options;
                optionsOfAny[from] |= options;
                for (int to = options & (open | ((1 << from) - 1)); to != 0; to &= to - 1) {
                    int tier = Integer.numberOfTrailingZeros(to);
                    lossByTierAndRank[from][tier * Priorities.COUNT + cohort.rank] += lossOn(cohort, tier);
                }
            }
        }
    }

    private static double lossOn(TreeCohort cohort, int tier) {
        return (double) (Math.max(0, cohort.wish.penalty(tier) - cohort.wish.penalty(cohort.tier)) * cohort.viewers);
    }

    private void considerApart(LinkFeed feed, int from, boolean closes) {
        double[] lossByRank = new double[Priorities.COUNT];
        int entered = 0;
        for (TreeCohort cohort : feed.behind) {
            if (cohort.tier == from) {
                int tier = tierApart(cohort, feed.tiers());
                entered |= 1 << tier;
                lossByRank[cohort.rank] += lossOn(cohort, tier);
            }
        }
        if ((entered >> from & 1) == 0 && !(closes && (entered & ~feed.tiers()) != 0)) {
            consider(feed, from, APART, entered, lossByRank, 0, closes);
        }
    }

    private void considerParking(LinkFeed feed, int from, boolean closes) {
        int savedKbps = closes ? 1 : feed.costKbps(1 << from);
        int first = 0;
        while (viewersByRank[from][first] == 0) {
            first++;
        }
        double viewers = 0;
        for (int rank = Priorities.COUNT - 1; rank >= first; rank--) {
            viewers = viewers * LATER_WEIGHT + viewersByRank[from][rank];
        }
        best = better(best, feed, from, Preference.PARKED, Levels.parking(first), viewers, savedKbps);
    }

    private void consider(LinkFeed feed, int from, int to, int entered, double[] losses, int start, boolean closes) {
        int level = HARMLESS;
        double loss = 0;
        for (int rank = Priorities.COUNT - 1; rank >= 0; rank--) {
            if (losses[start + rank] > 0) {
                level = Levels.shortfall(rank);
                loss = loss * LATER_WEIGHT + losses[start + rank];
            }
        }
        LinkFeed uplink = feed.channel.uplink;
        int savedKbps = closes ? 1 : feed.costKbps(1 << from) - feed.costKbps(entered & ~feed.tiers());
        int groups = Integer.bitCount(uplink.tiers() | entered);
        if (closes
                || groups <= plan.maxGroups
                || (groups == plan.maxGroups + 1 && uplink.cohorts(from) == feed.cohorts(from))) {
            best = better(best, feed, from, to, level, loss, savedKbps);
        } else {
            bestCrowding = better(bestCrowding, feed, from, to, level, loss, savedKbps);
        }
    }

    private static @Nullable Step better(
            @Nullable Step known, LinkFeed feed, int from, int to, int level, double loss, int savedKbps) {
        return savedKbps > 0 && (known == null || Step.compare(level, loss / savedKbps, savedKbps, known) < 0)
                ? new Step(feed, from, to, level, loss / savedKbps, savedKbps)
                : known;
    }

    /** The step, with the harm of closing another group for it. Null if it then saves nothing. */
    private @Nullable Step withRegrouping(Step step) {
        int mark = plan.mark();
        long beforeKbps = plan.loadKbps(step.feed.link);
        move(step, false);
        regroup(step.feed.channel, NO_LEVEL, false);
        long[] harm = plan.harmSince(mark);
        int savedKbps = (int) (beforeKbps - plan.loadKbps(step.feed.link));
        plan.undo(mark);
        int level = 0;
        while (level < HARMLESS && harm[level] <= 0) {
            level++;
        }
        return better(
                null, step.feed, step.from, step.to, level, level == HARMLESS ? 0 : (double) harm[level], savedKbps);
    }
}
