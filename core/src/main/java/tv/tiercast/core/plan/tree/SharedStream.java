package tv.tiercast.core.plan.tree;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.core.plan.solve.Preference;

/**
 * The boxes behind one access node that watch one channel. The node copies one stream to them all, so those that have a picture are
 * on one tier and move together, wherever in the tree each is.
 */
final class SharedStream {
    private static final int UNKNOWN = 0;

    final List<TreeCohort> cohorts = new ArrayList<>(2);
    private int options = UNKNOWN;

    /** The tiers that all those with a picture can have. One that has nothing in common with the earlier ones is left out. */
    int options() {
        if (options == UNKNOWN) {
            options = -1;
            for (TreeCohort cohort : cohorts) {
                int common = options & cohort.wish.options();
                options = cohort.tier == Preference.PARKED || common == 0 ? options : common;
            }
        }
        return options;
    }

    /** One of them has gained or lost its picture, or has another wish. */
    void noteChange() {
        options = UNKNOWN;
    }

    /** The lowest that any of them is on; {@link Preference#PARKED} if none has a picture. */
    int tier() {
        int tiers = 0;
        for (TreeCohort cohort : cohorts) {
            tiers |= cohort.tier == Preference.PARKED ? 0 : 1 << cohort.tier;
        }
        return tiers == 0 ? Preference.PARKED : Integer.numberOfTrailingZeros(tiers);
    }

    /** The highest of its options up to a tier, or else its lowest. */
    int optionNear(int tier) {
        return 31 - Integer.numberOfLeadingZeros((options() & ((2 << tier) - 1)) | Integer.lowestOneBit(options()));
    }
}
