package tv.tiercast.core.plan.ration;

import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Priorities;

/**
 * What one channel's viewers are waiting for, by the definition of "passed over": one viewer moves to a better tier, its
 * equals and betters stay, and lower priorities fall as far as they can. A {@link ClaimSearch} fills it in, rank by rank.
 */
final class ChannelClaims {

    // A row of ints for each rank.
    private static final int HELD_TIERS = 0;
    private static final int STAY_KBPS = 1;
    private static final int RESUME_KBPS = 2;
    private static final int LEAST_STEP_KBPS = 3;
    private static final int FIRST_STEP = 4;
    private static final int STEPS = 5;
    private static final int WIDTH = 6;

    private static final int TIER_BITS = 4;

    /** Those of a channel that nobody watches. */
    static final ChannelClaims NONE = new ChannelClaims(0, false);

    /** A bit for each rank that has a viewer below its goal. */
    final int wantingRanks;

    // The last sum that counted the channel, and with how much. They spare each sum a map.
    @Nullable
    ClaimSum countedBy;

    int countedKbps;

    private final boolean carried;
    private final int[] rows = new int[Priorities.COUNT * WIDTH];
    /** Each is one viewer's move: what it adds to {@link #stayKbps}, the rate that it opens, and its tier. */
    private long[] steps = LongArrays.EMPTY_ARRAY;

    private int stepCount;
    private int parkedRanks;

    ChannelClaims(int wantingRanks, boolean carried) {
        this.wantingRanks = wantingRanks;
        this.carried = carried;
    }

    void startRank(int rank, int heldTiers, int stayKbps, boolean anyParked, int resumeKbps) {
        rows[rank * WIDTH + HELD_TIERS] = heldTiers;
        rows[rank * WIDTH + STAY_KBPS] = stayKbps;
        rows[rank * WIDTH + RESUME_KBPS] = resumeKbps;
        parkedRanks |= anyParked ? 1 << rank : 0;
        rows[rank * WIDTH + FIRST_STEP] = stepCount;
    }

    void addStep(int rank, int extraKbps, int tier, int openedKbps) {
        long step = (long) extraKbps << Integer.SIZE | (long) openedKbps << TIER_BITS | tier;
        for (int i = rows[rank * WIDTH + FIRST_STEP]; i < stepCount; i++) {
            if (steps[i] == step) {
                return;
            }
        }
        steps = LongArrays.grow(steps, Math.max(4, stepCount + 1));
        steps[stepCount++] = step;
        rows[rank * WIDTH + LEAST_STEP_KBPS] = Math.min(leastStepKbps(rank), extraKbps);
        rows[rank * WIDTH + STEPS]++;
    }

    /** The channel's cost when a rank and those above it stay, and lower ones fall. */
    int stayKbps(int rank) {
        return rows[rank * WIDTH + STAY_KBPS];
    }

    /** The rate of the cheapest tier that a parked viewer could resume on; 0 if none is parked. */
    int resumeKbps(int rank) {
        return rows[rank * WIDTH + RESUME_KBPS];
    }

    /** No parked viewer can resume in less room. Where groups are open, one may need none. */
    int leastResumingKbps(int rank) {
        return (parkedRanks >> rank & 1) == 0 ? ChannelsByRate.UNLISTED : carried ? 0 : resumeKbps(rank);
    }

    /** The least room in which {@link #claimKbps} finds a claim, or {@link ChannelsByRate#UNLISTED}. */
    int leastStepKbps(int rank) {
        return rows[rank * WIDTH + STEPS] == 0 ? ChannelsByRate.UNLISTED : rows[rank * WIDTH + LEAST_STEP_KBPS];
    }

    /** Whether some move of a rank needs more than the first of these rooms, and fits in the second. */
    boolean hasStepBetween(int rank, long smallerKbps, long largerKbps) {
        for (int i = rows[rank * WIDTH + FIRST_STEP], end = i + rows[rank * WIDTH + STEPS]; i < end; i++) {
            if (steps[i] >> Integer.SIZE > smallerKbps && steps[i] >> Integer.SIZE <= largerKbps) {
                return true;
            }
        }
        return false;
    }

    /**
     * The rate of the dearest group that one viewer of a rank could have opened within this room, or 0. It takes no credit for
     * the group that the viewer would leave, since others may keep that open.
     *
     * @param lastPaid the groups of this rank and those above it cost nothing; -1 for none
     */
    int claimKbps(int rank, long roomKbps, int lastPaid) {
        int paidTiers = lastPaid < 0 ? 0 : rows[lastPaid * WIDTH + HELD_TIERS];
        int largest = 0;
        for (int i = rows[rank * WIDTH + FIRST_STEP], end = i + rows[rank * WIDTH + STEPS]; i < end; i++) {
            int tier = (int) steps[i] & ((1 << TIER_BITS) - 1);
            if (steps[i] >> Integer.SIZE <= roomKbps && (paidTiers >> tier & 1) == 0) {
                largest = Math.max(largest, (int) steps[i] >> TIER_BITS);
            }
        }
        return largest;
    }
}
