package tv.tiercast.core.plan.solve;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.quality.Quality;

/** What each tier of a channel is worth to one kind of viewer. Sets of tiers are bit masks. Threads share it. */
public final class Preference {
    public static final int PARKED = -1;

    /** The penalty of a tier that is no option. */
    static final long UNUSABLE = Long.MAX_VALUE;

    /** The penalty of a last resort: a tier that is no option, but is better than the slate. */
    static final long LAST_RESORT = 1L << 62;

    // Penalties are whole numbers, so that sums taken in any order compare equal.
    private static final double UNITS_PER_SQUARED_POINT = 1e9;
    private static final int CONTENT_BITS = 5;
    // Above all else that the key uses.
    private static final int FLOOR_SHIFT = 55;
    private static final int RESORT_SHIFT = 60;

    /** Equal keys mean equal preferences, on whichever channels of a lineup they are. */
    final long key;

    final int rank;
    // Two unrelated hashes of the key, for a census's fingerprint.
    final long firstHash;
    final long secondHash;
    /** Equal where {@link #hasTasteOf} holds. */
    final int tasteHash;
    /** The options that have a penalty. */
    final int belowGoal;

    final long parkedPenalty;
    /** Four bits for each tier: how many others come before it, where the higher of two equals does. */
    private final long order;

    private final int options;
    private final int usable;
    private final int worthwhile;
    private final long[] penalties;
    private final int[] betterThan;
    private final @Nullable Preference[] contentWith;
    private final @Nullable Preference[] noWorseThan;

    private Preference(long key, int rank, long parkedPenalty, long[] penalties) {
        this.key = key;
        this.rank = rank;
        this.parkedPenalty = parkedPenalty;
        this.penalties = penalties;
        this.options = tiersBelow(penalties, LAST_RESORT);
        this.usable = tiersBelow(penalties, UNUSABLE);
        this.belowGoal = options & ~tiersBelow(penalties, 1);
        this.betterThan = new int[penalties.length];
        Arrays.setAll(betterThan, tier -> tiersBelow(penalties, Math.min(penalties[tier], LAST_RESORT)));
        this.worthwhile = worthwhileOf(penalties);
        this.order = orderOf(penalties);
        this.contentWith = new Preference[penalties.length];
        this.noWorseThan = new Preference[penalties.length];
        this.firstHash = HashCommon.murmurHash3(key);
        this.secondHash = HashCommon.murmurHash3(~firstHash);
        this.tasteHash = Long.hashCode(HashCommon.mix(order)) + (usable << 2 | rank);
    }

    static Preference of(Ladder ladder, int device, int options, int resorts, int lossPpm, int rank, double minScore) {
        double loss = lossPpm / 1e6;
        double goal = ladder.goal(device, options, loss, minScore);
        long[] penalties = new long[ladder.size()];
        for (int tier = 0; tier < penalties.length; tier++) {
            penalties[tier] = (options >> tier & 1) != 0
                    ? squared(goal - ladder.score(device, tier, loss))
                    : (resorts >> tier & 1) != 0 ? LAST_RESORT : UNUSABLE;
        }
        long key = key(ladder, device, options, resorts, lossPpm, rank);
        return new Preference(key, rank, squared(goal - Quality.WORST), penalties);
    }

    static long key(Ladder ladder, int device, int options, int resorts, int lossPpm, int rank) {
        long key = ladder.shape(); // 16 bits
        key = key << 7 | (device + 1);
        key = key << 5 | (Integer.SIZE - Integer.numberOfLeadingZeros(options)); // the highest implies the others
        key = key << 20 | lossPpm;
        long highestResort = 31L - Integer.numberOfLeadingZeros(resorts | 1); // the lowest tier is never one
        return (key << 2 | rank) << CONTENT_BITS | highestResort << RESORT_SHIFT;
    }

    /** A wish, except that no tier counts as better than this option. No uplink is then spent on raising the viewer. */
    public Preference contentWith(int tier) {
        if (penalties[tier] == 0) {
            return this;
        }
        Preference content = contentWith[tier];
        if (content == null) {
            long[] capped = new long[penalties.length];
            Arrays.setAll(capped, other -> Math.max(penalties[other], penalties[tier]));
            content = new Preference(key | (tier + 1), rank, parkedPenalty, capped);
            contentWith[tier] = content;
        }
        return content;
    }

    /** The same, except that no tier worse than this option is one. */
    public Preference noWorseThan(int tier) {
        Preference floored = noWorseThan[tier];
        if (floored == null) {
            long[] left = new long[penalties.length];
            Arrays.setAll(left, other -> penalties[other] <= penalties[tier] ? penalties[other] : UNUSABLE);
            floored = tiersBelow(left, UNUSABLE) == options
                    ? this
                    : new Preference(key | (long) (tier + 1) << FLOOR_SHIFT, rank, parkedPenalty, left);
            noWorseThan[tier] = floored;
        }
        return floored;
    }

    /** The same for a viewer that only these tiers reach. Its lowest stays an option, though it may show nothing. */
    public Preference reachedBy(int tiers) {
        int missing = options & ~tiers;
        if (missing == 0) {
            return this;
        }
        long[] left = penalties.clone();
        for (int rest = missing; rest != 0; rest &= rest - 1) {
            int tier = Integer.numberOfTrailingZeros(rest);
            left[tier] = tier == Integer.numberOfTrailingZeros(options) ? parkedPenalty : UNUSABLE;
        }
        return varied(missing, left);
    }

    /** The same, except that its highest option is its only one at goal. */
    public Preference drawnToHighest() {
        int highest = 31 - Integer.numberOfLeadingZeros(options);
        long[] drawn = new long[penalties.length];
        Arrays.setAll(drawn, tier -> tier == highest ? 0 : Math.max(1, penalties[tier]));
        return varied(-1, drawn);
    }

    /** The key has no bits to spare, so a hash stands in. It leaves those of a floor and of contentment free. */
    private Preference varied(int variant, long[] otherPenalties) {
        long hashed = HashCommon.murmurHash3(firstHash + variant) & ~(31L << FLOOR_SHIFT) & (-1L << CONTENT_BITS);
        return new Preference(hashed, rank, parkedPenalty, otherPenalties);
    }

    public int options() {
        return options;
    }

    /** Its options and its last resorts. */
    public int usable() {
        return usable;
    }

    /** The options that are better than a tier. */
    public int betterThan(int tier) {
        return betterThan[tier];
    }

    /** The options that are better than every cheaper one. */
    public int worthwhile() {
        return worthwhile;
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
        if (staysOn(held, tiers)) {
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

    /** Whether a tier will do, and is among the best of these. */
    public boolean staysOn(int tier, int tiers) {
        return tier >= 0 && ((tiers & usable) >> tier & 1) != 0 && (betterThan[tier] & tiers) == 0;
    }

    /** See {@link Tastes}. */
    boolean hasTasteOf(Preference other) {
        return order == other.order && options == other.options && usable == other.usable && rank == other.rank;
    }

    /** Adds so many viewers on a tier, or on the slate, to a penalty vector. Those with no options never count. */
    public void addTo(long[] vector, int tier, long viewers) {
        if (accepts(tier)) {
            vector[Levels.shortfall(rank)] += penalties[tier] * viewers;
        } else if (options != 0) {
            Levels.addWithoutOption(vector, rank, penalty(tier) == LAST_RESORT, viewers, parkedPenalty * viewers);
        }
    }

    private static int tiersBelow(long[] penalties, long limit) {
        int tiers = 0;
        for (int tier = 0; tier < penalties.length; tier++) {
            tiers |= penalties[tier] < limit ? 1 << tier : 0;
        }
        return tiers;
    }

    private static int worthwhileOf(long[] penalties) {
        int tiers = 0;
        long least = LAST_RESORT;
        for (int tier = 0; tier < penalties.length; tier++) {
            tiers |= penalties[tier] < least ? 1 << tier : 0;
            least = Math.min(least, penalties[tier]);
        }
        return tiers;
    }

    private static long orderOf(long[] penalties) {
        long order = 0;
        for (int higher = 1; higher < penalties.length; higher++) {
            for (int lower = 0; lower < higher; lower++) {
                order += 1L << (4 * (penalties[higher] <= penalties[lower] ? lower : higher));
            }
        }
        return order;
    }

    private static long squared(double shortfall) {
        return shortfall <= 0 ? 0 : (long) (shortfall * shortfall * UNITS_PER_SQUARED_POINT) + 1;
    }
}
