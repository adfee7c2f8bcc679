package tv.tiercast.core.plan.solve;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.quality.Quality;

/** What each tier of a channel is worth to one kind of viewer. Sets of tiers are bit masks. Threads share it. */
public final class Preference {
    public static final int PARKED = -1;

    /** The penalty of a tier that is no option. */
    static final long UNUSABLE = Long.MAX_VALUE;

    /** The penalty of a last resort: a tier that is no option, but is better than the slate. */
    static final long LAST_RESORT = 1L << 62;

    /** At {@link Levels#ABOVE_LINK}, a viewer outweighs two to the power of this many of the next priority. */
    private static final int RANK_WEIGHT_BITS = 14;

    // Penalties are whole numbers, so that sums taken in any order compare equal.
    private static final double UNITS_PER_SQUARED_POINT = 1e9;
    private static final int CONTENT_BITS = 5;
    // Above all else that the key uses.
    private static final int FLOOR_SHIFT = 55;
    private static final int RESORT_SHIFT = 60;

    /** Equal keys mean equal preferences, on whichever channels of a lineup they are. */
    final long key;

    final int rank;
    private final int options;
    private final int usable;
    private final long parkedPenalty;
    private final long[] penalties;
    private final @Nullable Preference[] contentWith;
    private final @Nullable Preference[] noWorseThan;

    Preference(Ladder ladder, int device, int options, int resorts, int lossPpm, int rank, double minScore) {
        this.key = key(ladder, device, options, resorts, lossPpm, rank);
        this.rank = rank;
        this.options = options;
        this.usable = options | resorts;
        double loss = lossPpm / 1e6;
        double goal = ladder.goal(device, options, loss, minScore);
        this.parkedPenalty = squared(goal - Quality.WORST);
        this.penalties = new long[ladder.size()];
        this.contentWith = new Preference[ladder.size()];
        this.noWorseThan = new Preference[ladder.size()];
        for (int tier = 0; tier < penalties.length; tier++) {
            penalties[tier] = accepts(tier)
                    ? squared(goal - ladder.score(device, tier, loss))
                    : (resorts >> tier & 1) != 0 ? LAST_RESORT : UNUSABLE;
        }
    }

    private Preference(Preference wish, int contentTier) {
        this.key = wish.key | (contentTier + 1);
        this.rank = wish.rank;
        this.options = wish.options;
        this.usable = wish.usable;
        this.parkedPenalty = wish.parkedPenalty;
        this.penalties = new long[wish.penalties.length];
        this.contentWith = wish.contentWith;
        this.noWorseThan = new Preference[penalties.length];
        for (int tier = 0; tier < penalties.length; tier++) {
            penalties[tier] = Math.max(wish.penalties[tier], wish.penalties[contentTier]);
        }
    }

    private Preference(Preference whole, int floorTier, int options) {
        this.key = whole.key | (long) (floorTier + 1) << FLOOR_SHIFT;
        this.rank = whole.rank;
        this.options = options;
        this.usable = options;
        this.parkedPenalty = whole.parkedPenalty;
        this.penalties = new long[whole.penalties.length];
        this.contentWith = new Preference[penalties.length];
        this.noWorseThan = new Preference[penalties.length];
        Arrays.setAll(penalties, tier -> accepts(tier) ? whole.penalties[tier] : UNUSABLE);
    }

    static long key(Ladder ladder, int device, int options, int resorts, int lossPpm, int rank) {
        long key = ladder.shape(); // 16 bits
        key = key << 7 | (device + 1);
        key = key << 5 | (Integer.SIZE - Integer.numberOfLeadingZeros(options)); // the highest implies the others
        key = key << 20 | lossPpm;
        long highestResort = 31L - Integer.numberOfLeadingZeros(resorts | 1); // the lowest tier is never one
        return (key << 2 | rank) << CONTENT_BITS | highestResort << RESORT_SHIFT;
    }

    /** The same, except that no tier counts as better than this option. No uplink is then spent on raising the viewer. */
    public Preference contentWith(int tier) {
        if (penalties[tier] == 0) {
            return this;
        }
        Preference content = contentWith[tier];
        if (content == null) {
            content = new Preference(this, tier);
            contentWith[tier] = content;
        }
        return content;
    }

    /** The same, except that no tier worse than this option is one. */
    public Preference noWorseThan(int tier) {
        Preference floored = noWorseThan[tier];
        if (floored == null) {
            int left = 0;
            for (int other = 0; other < penalties.length; other++) {
                left |= penalties[other] <= penalties[tier] ? 1 << other : 0;
            }
            floored = left == options ? this : new Preference(this, tier, left);
            noWorseThan[tier] = floored;
        }
        return floored;
    }

    public int options() {
        return options;
    }

    /** Its options and its last resorts. */
    public int usable() {
        return usable;
    }

    public boolean accepts(int tier) {
        return tier >= 0 && (options >> tier & 1) != 0;
    }

    /** The squared shortfall on a tier; 0 at goal. The slate and tiers that are no options are worse than any option. */
    public long penalty(int tier) {
        return tier < 0 ? UNUSABLE : penalties[tier];
    }

    /**
     * The best of these tiers, or {@link #PARKED} if none will do. Among equals it is the lowest that is no step down
     * from {@code held}, or else the nearest below.
     */
    public int bestOf(int tiers, int held) {
        if (held >= 0 && (tiers >> held & 1) != 0 && penalties[held] == 0) {
            return held;
        }
        int best = PARKED;
        long least = UNUSABLE;
        for (int rest = tiers & usable; rest != 0; rest &= rest - 1) {
            int tier = Integer.numberOfTrailingZeros(rest);
            if (penalties[tier] < least || (best < held && penalties[tier] == least)) {
                best = tier;
                least = penalties[tier];
            }
        }
        return best;
    }

    long totalPenalty(int tier, long viewers) {
        return accepts(tier) ? penalties[tier] * viewers : penalties[tier];
    }

    /** Adds so many viewers on a tier, or on the slate, to a penalty vector. Those with no options never count. */
    public void addTo(long[] vector, int tier, long viewers) {
        if (accepts(tier)) {
            vector[Levels.shortfall(rank)] += penalties[tier] * viewers;
        } else {
            addWithoutOption(vector, penalty(tier) == LAST_RESORT, viewers);
        }
    }

    /** The same for viewers that have none of their options. */
    void addWithoutOption(long[] vector, boolean onLastResort, long viewers) {
        if (options != 0) {
            if (onLastResort) {
                vector[Levels.ABOVE_LINK] += viewers << (RANK_WEIGHT_BITS * (Priorities.COUNT - 1 - rank));
            } else {
                vector[Levels.parking(rank)] += viewers;
            }
            vector[Levels.shortfall(rank)] += parkedPenalty * viewers;
        }
    }

    private static long squared(double shortfall) {
        return shortfall <= 0 ? 0 : (long) (shortfall * shortfall * UNITS_PER_SQUARED_POINT) + 1;
    }
}
