package tv.tiercast.core.plan.ration;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.Function;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.ChannelAudience;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.solve.Preference;

/** Works out {@link ChannelClaims}. One search serves many channels in turn, to spare arrays. */
final class ClaimSearch {

    private static final int NO_SET = -1;
    private static final int RANK_BITS = 2;
    private static final int RANK_MASK = (1 << RANK_BITS) - 1;
    private static final int ALL_TIERS = (1 << Ladder.MAX_TIERS) - 1;

    // For each rank, the tiers that hold one of its viewers, those that hold several, and its cheapest tier to resume
    // on.
    private final int[] held = new int[Priorities.COUNT];
    private final int[] shared = new int[Priorities.COUNT];
    private final int[] resumable = new int[Priorities.COUNT];

    /** Each is the set of tiers that some viewer could fall to, shifted left over its rank. */
    private int[] falls = IntArrays.EMPTY_ARRAY;
    /** Each has some viewers' tier and rank, the tiers that are better for them, and those that beat every cheaper one. */
    private long[] wishes = LongArrays.EMPTY_ARRAY;

    private int fallCount;
    private int wishCount;
    private int wantingRanks;
    private int maxGroups;

    /** {@code silentClaim} gives the preference by which the claim of a seat is judged that does not know its goal. */
    ChannelClaims claimsOf(
            ChannelAudience audience, int openTiers, Function<Seat, Preference> silentClaim, int maxGroups) {
        this.maxGroups = maxGroups;
        count(audience, openTiers, silentClaim);
        Ladder ladder = audience.ladder;
        ChannelClaims claims = new ChannelClaims(wantingRanks, openTiers != 0);
        int staying = 0;
        int several = 0;
        for (int rank = 0; rank < Priorities.COUNT; rank++) {
            several |= shared[rank] | (staying & held[rank]);
            staying |= held[rank];
            claims.startRank(
                    rank,
                    staying,
                    fallenKbps(ladder, staying, rank, openTiers),
                    resumable[rank] != 0,
                    ChannelSurvey.costKbps(ladder, Integer.lowestOneBit(resumable[rank])));
            for (int i = 0; i < wishCount; i++) {
                int tierAndRank = (int) (wishes[i] >> Integer.SIZE);
                if ((tierAndRank & RANK_MASK) == rank) {
                    int vacated = (1 << (tierAndRank >> RANK_BITS)) & ~several;
                    addSteps(claims, ladder, rank, (int) wishes[i], staying & ~vacated);
                }
            }
        }
        return claims;
    }

    /** As {@link ChannelClaims#stayKbps}, with these tiers carried besides. */
    int stayKbps(ChannelAudience audience, int openTiers, int rank, int tiers, int maxGroups) {
        this.maxGroups = maxGroups;
        count(audience, openTiers, Seat::wish);
        int staying = Arrays.stream(held, 0, rank + 1).reduce(tiers, (some, more) -> some | more);
        return fallenKbps(audience.ladder, staying, rank, openTiers);
    }

    private int fallenKbps(Ladder ladder, int staying, int rank, int openTiers) {
        int fallen = withFallen(ladder, staying, rank);
        return ChannelSurvey.costKbps(ladder, fallen == NO_SET ? openTiers : fallen);
    }

    private void count(ChannelAudience audience, int openTiers, Function<Seat, Preference> silentClaim) {
        Arrays.fill(held, 0);
        Arrays.fill(shared, 0);
        Arrays.fill(resumable, 0);
        fallCount = 0;
        wishCount = 0;
        wantingRanks = 0;
        for (int i = 0; i < audience.size(); i++) {
            Seat seat = audience.seat(i);
            int tier = audience.tierOf(seat);
            Preference wish = seat.wish();
            if (tier < 0) {
                resumable[seat.rank] |= wish.options();
            } else {
                shared[seat.rank] |= (seat.viewers() > 1 ? ALL_TIERS : held[seat.rank]) & (1 << tier);
                held[seat.rank] |= 1 << tier;
                addFall(wish.usable() & ((2 << tier) - 1), seat.rank);
                int freeTiers = openTiers | audience.ladder.reserved();
                if (seat.knowsGoal()) {
                    addWish(wish, seat.rank, tier, freeTiers, notOutdone(wish, audience.ladder.reserved()));
                } else {
                    addWish(silentClaim.apply(seat), seat.rank, tier, freeTiers, ALL_TIERS);
                }
            }
        }
    }

    /** Leaves it out if whatever serves another viewer, of no higher rank and with the same lowest tier, serves this one too. */
    private void addFall(int tiers, int rank) {
        for (int i = 0; i < fallCount; i++) {
            int others = falls[i] >> RANK_BITS;
            if (others == tiers) {
                falls[i] = Math.max(falls[i], tiers << RANK_BITS | rank);
                return;
            }
            if ((falls[i] & RANK_MASK) >= rank && (others & ~tiers) == 0 && (others & tiers & -tiers) != 0) {
                return;
            }
        }
        falls = IntArrays.grow(falls, fallCount + 1);
        falls[fallCount++] = tiers << RANK_BITS | rank;
    }

    /** A viewer that is known to be able to take a reserved tier claims no room for a worse one. */
    private static int notOutdone(Preference wish, int reserved) {
        int options = reserved & wish.options();
        return options == 0 ? ALL_TIERS : options | wish.betterThan(wish.bestOf(options, Preference.PARKED));
    }

    /** A better tier that is no better than a cheaper one counts only if it is open or reserved. */
    private void addWish(Preference preference, int rank, int tier, int freeTiers, int among) {
        int better = preference.betterThan(tier) & (preference.worthwhile() | freeTiers) & among;
        if (better == 0) {
            return;
        }
        long wish = (long) (tier << RANK_BITS | rank) << Integer.SIZE
                | (long) better << Ladder.MAX_TIERS
                | (better & preference.worthwhile());
        for (int i = wishCount - 1; i >= 0; i--) {
            if (wishes[i] == wish) {
                return;
            }
        }
        wantingRanks |= 1 << rank;
        wishes = LongArrays.grow(wishes, wishCount + 1);
        wishes[wishCount++] = wish;
    }

    /** A dearer tier that gains no more is claimed only if the step to it is the smaller one. */
    private void addSteps(ChannelClaims claims, Ladder ladder, int rank, int betterThenWorthwhile, int others) {
        int cheaperKbps = Integer.MAX_VALUE;
        for (int rest = betterThenWorthwhile >>> Ladder.MAX_TIERS; rest != 0; rest &= rest - 1) {
            int bit = Integer.lowestOneBit(rest);
            int tiers = withFallen(ladder, others | bit, rank);
            cheaperKbps = (bit & betterThenWorthwhile) != 0 ? Integer.MAX_VALUE : cheaperKbps;
            int extraKbps =
                    tiers == NO_SET ? cheaperKbps : ChannelSurvey.costKbps(ladder, tiers) - claims.stayKbps(rank);
            if (extraKbps < cheaperKbps) {
                cheaperKbps = extraKbps;
                int tier = Integer.numberOfTrailingZeros(bit);
                claims.addStep(rank, extraKbps, tier, (bit & others) != 0 ? 0 : ladder.costKbps(tier));
            }
        }
    }

    /**
     * The cheapest set with these tiers and one that each viewer below {@code rank} can fall to; {@link #NO_SET} if that
     * takes too many groups.
     */
    private int withFallen(Ladder ladder, int tiers, int rank) {
        int unserved = 0;
        int lowestOfEach = 0;
        for (int i = 0; i < fallCount; i++) {
            int fall = falls[i];
            if ((fall & RANK_MASK) > rank && (fall >> RANK_BITS & tiers) == 0) {
                unserved = fall >> RANK_BITS;
                lowestOfEach |= Integer.lowestOneBit(unserved);
            }
        }
        if (Integer.bitCount(tiers) + Integer.signum(unserved) > maxGroups) {
            return NO_SET;
        }
        if (Integer.lowestOneBit(lowestOfEach) == lowestOfEach) {
            return tiers | lowestOfEach;
        }
        // Devices with different lowest tiers.
        int best = NO_SET;
        for (int rest = unserved; rest != 0; rest &= rest - 1) {
            int all = withFallen(ladder, tiers | Integer.lowestOneBit(rest), rank);
            if (all != NO_SET
                    && (best == NO_SET || ChannelSurvey.costKbps(ladder, all) < ChannelSurvey.costKbps(ladder, best))) {
                best = all;
            }
        }
        return best;
    }
}
