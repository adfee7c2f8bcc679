package tv.tiercast.core.plan.tree;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Preference;

/** What one link carries of one channel in one of its {@link Copies}, and for whom. Sets of tiers are bit masks. */
final class LinkFeed {
    final FedChannel channel;
    final int link;
    final long copy;
    final @Nullable LinkFeed above;
    final List<LinkFeed> branches = new ArrayList<>(0);

    /** The cohorts whose last link this is. */
    final List<TreeCohort> own = new ArrayList<>(2);

    /** Those, and all that are further down. */
    final List<TreeCohort> behind = new ArrayList<>(2);

    /** {@link TreeShedding}'s best step here, which holds while the channel has this version. */
    TreeShedding.@Nullable Step bestStep;

    long bestStepVersion;

    private final int[] costsKbps;
    private final int cheapestKbps;
    private final int[] cohortsByTierAndRank;

    /** Sixteen bits for each rank. */
    private long tiersByRank;

    /** The same, as the link's floors have last counted it. */
    private long countedTiersByRank;

    // By the last rank that keeps its tiers, from none. They hold while the channel has this version.
    private final int[] leastByRankKbps = new int[Priorities.COUNT + 1];
    private long leastVersion = Long.MIN_VALUE;

    LinkFeed(FedChannel channel, int link, long copy, @Nullable LinkFeed above) {
        this.copy = copy;
        this.channel = channel;
        this.link = link;
        this.above = above;
        costsKbps = channel.costsKbps(link);
        cheapestKbps = Ints.min(costsKbps);
        cohortsByTierAndRank = new int[costsKbps.length * Priorities.COUNT];
    }

    /** Drops its cohorts and those of its branches, which must all be on the slate. */
    void forgetCohorts() {
        own.clear();
        behind.clear();
        branches.forEach(LinkFeed::forgetCohorts);
    }

    /** The tiers that it carries. */
    int tiers() {
        return tiersThrough(tiersByRank, Priorities.COUNT - 1);
    }

    long tiersByRank() {
        return tiersByRank;
    }

    /** Its {@link #tiersByRank} if all were on one tier. */
    long tiersByRankOn(int tier) {
        long byRank = 0;
        for (int rank = 0; rank < Priorities.COUNT; rank++) {
            byRank |= (char) (tiersByRank >>> (rank * Ladder.MAX_TIERS)) == 0 ? 0 : bit(rank, tier);
        }
        return byRank;
    }

    static long bit(int rank, int tier) {
        return 1L << (rank * Ladder.MAX_TIERS + tier);
    }

    static long bitsOf(int rank) {
        return ((1L << Ladder.MAX_TIERS) - 1) << (rank * Ladder.MAX_TIERS);
    }

    /** Those that it carries for a rank or a higher priority. */
    static int tiersThrough(long byRank, int rank) {
        long kept = byRank & (-1L >>> ((Priorities.COUNT - 1 - rank) * Ladder.MAX_TIERS));
        kept |= kept >>> (2 * Ladder.MAX_TIERS);
        return (char) (kept | (kept >>> Ladder.MAX_TIERS));
    }

    int cohorts(int tier, int rank) {
        return cohortsByTierAndRank[tier * Priorities.COUNT + rank];
    }

    int cohorts(int tier) {
        int cohorts = 0;
        for (int rank = 0; rank < Priorities.COUNT; rank++) {
            cohorts += cohorts(tier, rank);
        }
        return cohorts;
    }

    /** Whether it carries a tier for somebody who does not just ride along. */
    boolean hasOwnerOf(int tier) {
        int riders = 0;
        for (int i = 0, members = cohorts(tier); riders < members; i++) {
            TreeCohort cohort = behind.get(i);
            if (cohort.tier == tier && !cohort.isRiding()) {
                return true;
            }
            riders += cohort.tier == tier ? 1 : 0;
        }
        return false;
    }

    int costKbps(int tiers) {
        int kbps = 0;
        for (int rest = tiers; rest != 0; rest &= rest - 1) {
            kbps += costsKbps[Integer.numberOfTrailingZeros(rest)];
        }
        return kbps;
    }

    /** The least that it could carry with no harm through a level, if its ranks had these tiers and nobody moved up. */
    int floorKbps(long byRank, int level) {
        if (level <= Levels.ABOVE_LINK) {
            return tiersThrough(byRank, Math.min(level, Levels.LAST_PARKING)) == 0 ? 0 : cheapestKbps;
        }
        int kept = tiersThrough(byRank, level - Levels.shortfall(0));
        int lowest = Integer.lowestOneBit(tiersThrough(byRank, Priorities.COUNT - 1));
        return costKbps(kept) + ((lowest & ~kept) == 0 ? 0 : cheapestKbps);
    }

    /** The same for its viewers as they are, where devices may have different lowest tiers. It is no bound, and is dearer to find. */
    int leastKbps(int rank) {
        if (leastVersion != channel.version) {
            leastVersion = channel.version;
            Arrays.fill(leastByRankKbps, -1);
        }
        if (leastByRankKbps[rank + 1] < 0) {
            leastByRankKbps[rank + 1] = costKbps(withPictures(rank < 0 ? 0 : tiersThrough(tiersByRank, rank), null));
        }
        return leastByRankKbps[rank + 1];
    }

    /** What it adds to that, if one viewer of a cohort moves to a tier. */
    int addedKbps(TreeCohort cohort, int tier) {
        boolean alone = cohort.viewers == 1;
        long byRank = alone && cohorts(cohort.tier, cohort.rank) == 1
                ? tiersByRank & ~bit(cohort.rank, cohort.tier)
                : tiersByRank;
        return costKbps(withPictures(tiersThrough(byRank, cohort.rank) | 1 << tier, alone ? cohort : null))
                - leastKbps(cohort.rank);
    }

    /** What that move adds at most, if nobody is lowered. */
    int addedBesideAllKbps(TreeCohort cohort, int tier) {
        boolean closes = cohort.viewers == 1 && cohorts(cohort.tier) == 1;
        return costKbps((1 << tier) & ~tiersThrough(tiersByRank, cohort.rank)) - (closes ? costsKbps[cohort.tier] : 0);
    }

    /** These tiers, and those that it takes for everyone with a picture to keep one without moving up. */
    int withPictures(int tiers, @Nullable TreeCohort except) {
        int open = tiers;
        for (int needed = dearestNeeded(open, except); needed != 0; needed = dearestNeeded(open, except)) {
            open |= needed;
        }
        return open;
    }

    /** Of the lowest tiers of those who can fall to none of these. */
    private int dearestNeeded(int open, @Nullable TreeCohort except) {
        int needed = 0;
        for (TreeCohort cohort : behind) {
            if (cohort.tier != Preference.PARKED
                    && !cohort.equals(except)
                    && (open & cohort.wish.options() & ((2 << cohort.tier) - 1)) == 0) {
                needed |= cohort.lowestOption();
            }
        }
        return Integer.highestOneBit(needed & ~open);
    }

    /** Counts a cohort's move, and returns what that adds to the link's load. */
    int move(int rank, int from, int to) {
        int before = tiers();
        if (from != Preference.PARKED && --cohortsByTierAndRank[from * Priorities.COUNT + rank] == 0) {
            tiersByRank &= ~bit(rank, from);
        }
        if (to != Preference.PARKED && cohortsByTierAndRank[to * Priorities.COUNT + rank]++ == 0) {
            tiersByRank |= bit(rank, to);
        }
        int after = tiers();
        return costKbps(after & ~before) - costKbps(before & ~after);
    }

    boolean isCounted() {
        return tiersByRank == countedTiersByRank;
    }

    /** Brings its part of its link's floors up to date. */
    void countIn(long[] floorsKbps) {
        for (int level = 0; level < Levels.COUNT && !isCounted(); level++) {
            floorsKbps[level] += floorKbps(tiersByRank, level) - floorKbps(countedTiersByRank, level);
        }
        countedTiersByRank = tiersByRank;
    }
}
