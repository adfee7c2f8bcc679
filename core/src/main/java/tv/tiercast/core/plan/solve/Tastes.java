package tv.tiercast.core.plan.solve;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * A census summed by <em>taste</em>. Viewers of one priority that put the same tiers in the same order choose alike from any
 * set, so their penalties can be added before the search. A channel with hundreds of preferences has a few dozen tastes.
 */
final class Tastes {

    // A row of sums for each taste.
    private static final int VIEWERS = 0;
    private static final int PARKED_PENALTY = 1;
    private static final int PENALTIES = 2;

    private Preference[] examples = new Preference[4];
    private int[] hashes = new int[4];
    private long[] rows = new long[0];
    private int width;
    private int size;
    private int narrowest;

    /** Starts afresh. Viewers without options are left out, as they never count. */
    void sum(Census census, int tiers) {
        width = PENALTIES + tiers;
        size = 0;
        for (int entry = 0; entry < census.entries(); entry++) {
            Preference preference = census.preference(entry);
            if (preference.options() != 0) {
                add(rowOf(preference), preference, census.viewers(entry));
            }
        }
        narrowest = Integer.MAX_VALUE;
        for (int taste = size - 1; taste >= 0; taste--) {
            if (rows[taste * width + VIEWERS] == 0) {
                examples[taste] = examples[--size];
                System.arraycopy(rows, size * width, rows, taste * width, width);
            } else {
                narrowest = Math.min(narrowest, examples[taste].usable());
            }
        }
    }

    int size() {
        return size;
    }

    /** The usable tiers of a taste that has the lowest ceiling. */
    int narrowest() {
        return narrowest;
    }

    int rank(int taste) {
        return examples[taste].rank;
    }

    /** The sum on an option, or else the mark of a last resort or of an unusable tier. */
    long penalty(int taste, int tier) {
        Preference example = examples[taste];
        return example.accepts(tier) ? rows[taste * width + PENALTIES + tier] : example.penalty(tier);
    }

    /** Adds a taste's viewers to a penalty vector, where they have none of their options. */
    void addWithoutOption(int taste, long[] vector, boolean onLastResort) {
        int row = taste * width;
        Levels.addWithoutOption(vector, rank(taste), onLastResort, rows[row + VIEWERS], rows[row + PARKED_PENALTY]);
    }

    private void add(int row, Preference preference, long viewers) {
        long[] sums = rows;
        sums[row + VIEWERS] += viewers;
        sums[row + PARKED_PENALTY] += preference.parkedPenalty * viewers;
        for (int rest = preference.belowGoal; rest != 0; rest &= rest - 1) {
            int tier = Integer.numberOfTrailingZeros(rest);
            sums[row + PENALTIES + tier] += preference.penalty(tier) * viewers;
        }
    }

    /** Neighbours in a census mostly share a taste, so the newest is tried first. */
    private int rowOf(Preference preference) {
        for (int taste = size - 1; taste >= 0; taste--) {
            if (hashes[taste] == preference.tasteHash && examples[taste].hasTasteOf(preference)) {
                return taste * width;
            }
        }
        if (size == examples.length) {
            examples = Arrays.copyOf(examples, 2 * size);
            hashes = Arrays.copyOf(hashes, 2 * size);
        }
        int row = size * width;
        rows = LongArrays.grow(rows, row + width);
        Arrays.fill(rows, row, row + width, 0);
        examples[size] = preference;
        hashes[size++] = preference.tasteHash;
        return row;
    }
}
