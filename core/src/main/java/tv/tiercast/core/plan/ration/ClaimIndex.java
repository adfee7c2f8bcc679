package tv.tiercast.core.plan.ration;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.function.Function;
import tv.tiercast.core.ledger.Priorities;

/**
 * The gist of each channel's {@link ChannelClaims}, in one array and in the survey's order. A request asks several times
 * which channels have a claim that fits. Few do, and the others' objects are then not fetched from memory.
 */
final class ClaimIndex {
    private static final int STAY = 0;
    private static final int LEAST_STEP = STAY + Priorities.COUNT;
    private static final int HAS_PARKED = LEAST_STEP + Priorities.COUNT;
    private static final int WIDTH = HAS_PARKED + 1;
    private static final int[] BLANK = new int[WIDTH];

    private final BitSet changed = new BitSet();
    private final IntArrayList rows = new IntArrayList();
    private final long[] stayKbps = new long[Priorities.COUNT];

    ClaimIndex(IntArrayList numbers) {
        rows.size(numbers.size() * WIDTH);
        numbers.forEach(changed::set);
    }

    /** {@code index} is what {@link SiteSurvey#indexOf} gave before the channel's survey was replaced. */
    void onPut(int channel, int index, boolean watched) {
        changed.set(channel);
        if (watched && index < 0) {
            rows.addElements((-index - 1) * WIDTH, BLANK);
        } else if (!watched && index >= 0) {
            for (int rank = 0; rank < Priorities.COUNT; rank++) {
                stayKbps[rank] -= rows.getInt(index * WIDTH + STAY + rank);
            }
            rows.removeElements(index * WIDTH, (index + 1) * WIDTH);
        }
    }

    /** Looks again at the channels that have changed. */
    void update(SiteSurvey survey, Function<ChannelSurvey, ChannelClaims> claimsOf) {
        for (int number = changed.nextSetBit(0); number >= 0; number = changed.nextSetBit(number + 1)) {
            int index = survey.indexOf(number);
            if (index >= 0) {
                write(index * WIDTH, claimsOf.apply(survey.channels.get(index)));
            }
        }
        changed.clear();
    }

    /** The site's load if a rank and those above it stay where they are, and all others fall. */
    long stayKbps(int rank) {
        return stayKbps[rank];
    }

    /** Whether a viewer of a rank in the channel at this index could be raised within the room. */
    boolean hasStep(int index, int rank, long roomKbps) {
        int leastKbps = rows.getInt(index * WIDTH + LEAST_STEP + rank);
        return leastKbps <= roomKbps && leastKbps != ChannelClaims.NO_STEP;
    }

    boolean hasParked(int index) {
        return rows.getInt(index * WIDTH + HAS_PARKED) != 0;
    }

    private void write(int row, ChannelClaims claims) {
        int parked = 0;
        for (int rank = 0; rank < Priorities.COUNT; rank++) {
            stayKbps[rank] += claims.stayKbps[rank] - rows.set(row + STAY + rank, claims.stayKbps[rank]);
            rows.set(row + LEAST_STEP + rank, claims.leastStepKbps(rank));
            parked |= claims.resumeKbps[rank];
        }
        rows.set(row + HAS_PARKED, parked);
    }
}
