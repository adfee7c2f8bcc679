package tv.tiercast.core.plan.ration;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArraySet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.ChannelAudience;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.solve.Preference;

/**
 * What one channel's viewers are waiting for, by the definition of "passed over": one viewer moves to a better tier, its
 * equals and betters stay, and lower priorities fall as far as they can.
 */
final class ChannelClaims {
    static final int NO_STEP = Integer.MAX_VALUE;

    private static final int NO_SET = -1;

    /** Some viewers of a rank on a tier. Of the tiers that are {@code better}, some gain no more than a cheaper one. */
    private record Wish(int rank, int tier, int better, int worthwhile) {}

    /** A bit for each rank that has a viewer below its goal. */
    final int wantingRanks;

    /** For each rank, the rate of the cheapest tier that a parked viewer could resume on; 0 if none is parked. */
    final int[] resumeKbps = new int[Priorities.COUNT];

    /** For each rank, the channel's cost when it and those above it stay, and lower ones fall. */
    final int[] stayKbps = new int[Priorities.COUNT];

    /** For each rank, the tiers that it and those above it hold. */
    private final int[] heldTiers = new int[Priorities.COUNT];

    /** Each is one viewer's move: what it adds to {@link #stayKbps}, the rate that it opens, and its rank. */
    private final LongArrayList steps = new LongArrayList();

    /** Each is the set of tiers that some viewer could fall to, shifted left over its rank. */
    private final IntArrayList falls = new IntArrayList();

    private final Ladder ladder;
    private final int maxGroups;

    /** {@code claim} gives the preference by which a seat's claim is judged. */
    ChannelClaims(ChannelAudience audience, int openTiers, Function<Seat, Preference> claim, int maxGroups) {
        this.ladder = audience.ladder;
        this.maxGroups = maxGroups;
        int[] members = new int[ladder.size() * Priorities.COUNT];

        Set<Wish> wishes = new ObjectArraySet<>();
        int wanting = 0;
        for (Seat seat : audience.seats) {
            int tier = audience.tierOf(seat);
            int options = seat.wish().options();
            if (tier >= 0) {
                members[tier * Priorities.COUNT + seat.rank] += seat.viewers();
                int fall = (seat.wish().usable() & ((2 << tier) - 1)) << 2 | seat.rank;
                if (!falls.contains(fall)) {
                    falls.add(fall);
                }
                Wish wish = wishOf(claim.apply(seat), seat.rank, tier, openTiers);
                if (wish != null) {
                    wanting |= 1 << seat.rank;
                    wishes.add(wish);
                }
            } else if (options != 0) {
                int kbps = ladder.kbps(Integer.numberOfTrailingZeros(options));
                resumeKbps[seat.rank] = resumeKbps[seat.rank] == 0 ? kbps : Math.min(kbps, resumeKbps[seat.rank]);
            }
        }
        wantingRanks = wanting;

        int staying = 0;
        for (int rank = 0; rank < Priorities.COUNT; rank++) {
            for (int tier = 0; tier < ladder.size(); tier++) {
                members[tier * Priorities.COUNT + rank] += rank == 0 ? 0 : members[tier * Priorities.COUNT + rank - 1];
                staying |= members[tier * Priorities.COUNT + rank] > 0 ? 1 << tier : 0;
            }
            heldTiers[rank] = staying;
            int fallen = withFallen(staying, rank);
            stayKbps[rank] = ChannelSurvey.costKbps(ladder, fallen == NO_SET ? openTiers : fallen);
            for (Wish wish : wishes) {
                if (wish.rank == rank) {
                    boolean alone = members[wish.tier * Priorities.COUNT + rank] == 1;
                    addSteps(wish, alone ? staying & ~(1 << wish.tier) : staying);
                }
            }
        }
    }

    /** A dearer tier that gains no more is claimed only if the step to it is the smaller one. */
    private void addSteps(Wish wish, int others) {
        long cheaperKbps = Long.MAX_VALUE;
        for (int rest = wish.better; rest != 0; rest &= rest - 1) {
            int tier = Integer.lowestOneBit(rest);
            int tiers = withFallen(others | tier, wish.rank);
            cheaperKbps = (tier & wish.worthwhile) != 0 ? Long.MAX_VALUE : cheaperKbps;
            long extraKbps =
                    tiers == NO_SET ? cheaperKbps : ChannelSurvey.costKbps(ladder, tiers) - stayKbps[wish.rank];
            if (extraKbps < cheaperKbps) {
                cheaperKbps = extraKbps;
                steps.add(extraKbps << 32 | (long) ChannelSurvey.costKbps(ladder, tier & ~others) << 2 | wish.rank);
            }
        }
    }

    /**
     * The rate of the dearest group that one viewer of a rank could have opened within this room: 0 if it needs none, and -1 if
     * nobody could be raised. It takes no credit for the group that the viewer would leave, since others may keep that open.
     */
    int claimKbps(int rank, long roomKbps) {
        return claimKbps(rank, roomKbps, 0);
    }

    /** The same, where the groups of {@code lastStaying} and the ranks above it are paid for already. */
    int claimBesideKbps(int rank, long roomKbps, int lastStaying) {
        return claimKbps(rank, roomKbps, heldTiers[lastStaying]);
    }

    /** The least room in which {@link #claimKbps} finds a claim, or {@link #NO_STEP}. */
    int leastStepKbps(int rank) {
        int least = NO_STEP;
        for (int i = 0; i < steps.size(); i++) {
            long step = steps.getLong(i);
            least = (step & 3) == rank ? Math.min(least, (int) (step >> 32)) : least;
        }
        return least;
    }

    private int claimKbps(int rank, long roomKbps, int paidTiers) {
        int largest = -1;
        if ((wantingRanks >> rank & 1) == 0) {
            return largest;
        }
        for (int i = 0; i < steps.size(); i++) {
            long step = steps.getLong(i);
            if ((step & 3) == rank && step >> 32 <= roomKbps) {
                int kbps = (int) step >> 2;
                largest = Math.max(largest, paidTiers != 0 && (ladder.bitOf(kbps) & paidTiers) != 0 ? 0 : kbps);
            }
        }
        return largest;
    }

    /** Null if no option beats the tier. One that is no better than a cheaper one counts only if it is open. */
    private static @Nullable Wish wishOf(Preference preference, int rank, int tier, int openTiers) {
        int better = 0;
        int worthwhile = 0;
        long least = preference.penalty(tier);
        for (int rest = least == 0 ? 0 : preference.options(); rest != 0; rest &= rest - 1) {
            long penalty = preference.penalty(Integer.numberOfTrailingZeros(rest));
            if (penalty < least
                    || (penalty < preference.penalty(tier) && (Integer.lowestOneBit(rest) & openTiers) != 0)) {
                better |= Integer.lowestOneBit(rest);
                worthwhile |= penalty < least ? Integer.lowestOneBit(rest) : 0;
                least = Math.min(least, penalty);
            }
        }
        return better == 0 ? null : new Wish(rank, tier, better, worthwhile);
    }

    /**
     * The cheapest set with these tiers and one that each viewer below {@code rank} can fall to; {@link #NO_SET} if that
     * takes too many groups.
     */
    private int withFallen(int tiers, int rank) {
        int unserved = 0;
        int lowestOfEach = 0;
        for (int i = 0; i < falls.size(); i++) {
            int fall = falls.getInt(i);
            if ((fall & 3) > rank && (fall >> 2 & tiers) == 0) {
                unserved = fall >> 2;
                lowestOfEach |= Integer.lowestOneBit(unserved);
            }
        }
        if (Integer.bitCount(tiers) + Integer.signum(unserved) > maxGroups) {
            return NO_SET;
        }
        if (Integer.bitCount(lowestOfEach) <= 1) {
            return tiers | lowestOfEach;
        }
        // Devices with different lowest tiers.
        int best = NO_SET;
        for (int rest = unserved; rest != 0; rest &= rest - 1) {
            int all = withFallen(tiers | Integer.lowestOneBit(rest), rank);
            if (all != NO_SET
                    && (best == NO_SET || ChannelSurvey.costKbps(ladder, all) < ChannelSurvey.costKbps(ladder, best))) {
                best = all;
            }
        }
        return best;
    }
}
