package tv.tiercast.core.plan;

import it.unimi.dsi.fastutil.HashCommon;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.quality.Quality;

/** What each tier of a channel is worth to one kind of viewer. Sets of tiers are bit masks. Immutable. */
final class Demand {
    static final int PARKED = -1;

    /** The penalty of a tier that is no option. */
    static final long UNUSABLE = Long.MAX_VALUE;

    // Penalties are whole numbers, so that sums taken in any order compare equal.
    private static final double UNITS_PER_SQUARED_POINT = 1e9;

    // Parking a viewer in the record that admits it outweighs parking all the others.
    private static final long ARRIVAL_WEIGHT = 2L * SitePlanner.MAX_VIEWERS;

    final long key;
    final int rank;

    /** The tier of an unmeasured viewer, which only a lack of budget may take from it; else empty. */
    final int pinned;

    private final int options;
    private final int tolerable;
    private final boolean requesting;
    private final long parkedPenalty;
    private final long[] penalties;

    Demand(Ladder ladder, Lineup lineup, Seat seat) {
        this.key = key(ladder, seat);
        this.rank = seat.rank;
        this.options = optionsOf(ladder, seat);
        this.pinned = pinnedOf(ladder, seat) & options;
        this.tolerable = options == 0 || isUnmeasured(seat) ? 0 : ladder.playable(seat.device);
        this.requesting = seat.request != null;
        double loss = seat.lossPpm / 1e6;
        double goal = ladder.goal(seat.device, options, loss, lineup.minScore(rank));
        this.parkedPenalty = squared(goal - Quality.WORST);
        this.penalties = new long[ladder.size()];
        for (int tier = 0; tier < penalties.length; tier++) {
            if (!accepts(tier)) {
                penalties[tier] = UNUSABLE;
            } else if (pinned != 1 << tier) {
                penalties[tier] = Math.max(pinned == 0 ? 0 : 1, squared(goal - ladder.score(seat.device, tier, loss)));
            }
        }
    }

    private Demand(Demand strict, int toleratedTier) {
        this.key = HashCommon.mix(strict.key << 4 | toleratedTier) | Long.MIN_VALUE; // no seat's key is negative
        this.rank = strict.rank;
        this.options = strict.options | 1 << toleratedTier;
        this.pinned = strict.pinned;
        this.tolerable = strict.tolerable;
        this.requesting = strict.requesting;
        this.parkedPenalty = strict.parkedPenalty;
        this.penalties = strict.penalties.clone();
        penalties[toleratedTier] = parkedPenalty + 1;
    }

    /** Seats with equal keys have equal demands, on whichever channels of a lineup they are. */
    static long key(Ladder ladder, Seat seat) {
        int options = optionsOf(ladder, seat);
        long key = ladder.shape(); // 16 bits
        key = key << 7 | (seat.device + 1);
        key = key << 5 | (Integer.SIZE - Integer.numberOfLeadingZeros(options)); // the highest implies the others
        key = key << 20 | seat.lossPpm;
        key = key << 2 | seat.rank;
        key = key << 2 | (!isUnmeasured(seat) ? 0 : (pinnedOf(ladder, seat) & options) == 0 ? 1 : 2);
        return key << 1 | (seat.request == null ? 0 : 1);
    }

    int options() {
        return options;
    }

    boolean accepts(int tier) {
        return tier >= 0 && (options >> tier & 1) != 0;
    }

    long penalty(int tier) {
        return tier < 0 ? UNUSABLE : penalties[tier];
    }

    /**
     * The best of these tiers, or {@link #PARKED} if none will do. Among equals it is the lowest that is no step down
     * from {@code held}, or else the nearest below.
     */
    int bestOf(int tiers, int held) {
        if (held >= 0 && (tiers >> held & 1) != 0 && penalties[held] == 0) {
            return held;
        }
        int best = PARKED;
        long least = UNUSABLE;
        for (int rest = tiers & options; rest != 0; rest &= rest - 1) {
            int tier = Integer.numberOfTrailingZeros(rest);
            if (penalties[tier] < least || (best < held && penalties[tier] == least)) {
                best = tier;
                least = penalties[tier];
            }
        }
        return best;
    }

    long totalPenalty(int tier, long viewers) {
        return penalties[tier] == UNUSABLE ? UNUSABLE : penalties[tier] * viewers;
    }

    /** Adds so many viewers to a penalty vector as parked. Those that can play nothing never count. */
    void addParked(long[] vector, long viewers) {
        if (options != 0) {
            vector[Levels.parking(0)] += requesting ? ARRIVAL_WEIGHT * viewers : 0;
            vector[Levels.parking(rank)] += viewers;
            vector[Levels.shortfall(rank)] += parkedPenalty * viewers;
        }
    }

    /** If none of these tiers is an option, a demand to which the lowest playable one is, worth less than any other. */
    Demand toleratingOneOf(int tiers) {
        return (tiers & options) == 0 && (tiers & tolerable) != 0
                ? new Demand(this, Integer.numberOfTrailingZeros(tiers & tolerable))
                : this;
    }

    private static int optionsOf(Ladder ladder, Seat seat) {
        if (seat.device < 0) {
            return 0;
        }
        return ladder.options(seat.device, isUnmeasured(seat) ? seat.heldKbps : LinkState.ceilingKbps(seat.link));
    }

    private static boolean isUnmeasured(Seat seat) {
        return !LinkState.isFresh(seat.link) && seat.heldKbps != Seat.ARRIVING;
    }

    private static int pinnedOf(Ladder ladder, Seat seat) {
        return isUnmeasured(seat) ? ladder.bitOf(seat.heldKbps) : 0;
    }

    private static long squared(double shortfall) {
        return shortfall <= 0 ? 0 : (long) (shortfall * shortfall * UNITS_PER_SQUARED_POINT) + 1;
    }
}
