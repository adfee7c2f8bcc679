package tv.tiercast.checker.priority;

import tv.tiercast.checker.replay.ReplayedViewer;

/** How long a site may make a passed-over viewer wait, as docs/planner.md states it. */
final class StatedHold {
    private static final long[] HOLD_US = {2_000_000, 30_000_000, 120_000_000};
    private static final long SITE_SPREAD_US = 4_000_000;
    private static final long SECOND_WAVE_US = 3_000_000;
    private static final int FIRST_OF_SECOND_WAVE = 3;
    private static final long GRACE_US = 2_000_000;
    private static final long FORGIVEN_US = 181_000_000;

    /** The longest of all holds, plus 2 s. */
    static final long LONGEST_WAIT_US = HOLD_US[HOLD_US.length - 1] + SITE_SPREAD_US + SECOND_WAVE_US + GRACE_US;

    private int relapses;
    private boolean wasCut;
    private boolean recovered;
    private long cutUs;

    /** @param loadKbps before the record that sets the new budget */
    void onBudget(long oldKbps, long newKbps, long loadKbps, long atUs) {
        forgive(atUs);
        if (newKbps > oldKbps) {
            recovered |= wasCut;
        } else if (newKbps < oldKbps) {
            cutUs = atUs;
            wasCut = true;
            if (recovered && newKbps < loadKbps) {
                relapses = Math.min(HOLD_US.length - 1, relapses + 1);
                recovered = false;
            }
        }
    }

    /** Whether the uplink has been cut again after a recovery. The hold then runs from its last dip. */
    boolean isFlapping() {
        return relapses > 0;
    }

    /** The hold plus 2 s. The parked are not held. */
    long longestWaitUs(ReplayedViewer viewer, int priority) {
        if (viewer.committed().isParked()) {
            return GRACE_US;
        }
        return HOLD_US[relapses] + SITE_SPREAD_US + (priority >= FIRST_OF_SECOND_WAVE ? SECOND_WAVE_US : 0) + GRACE_US;
    }

    void forgive(long atUs) {
        if (atUs - cutUs > FORGIVEN_US + HOLD_US[relapses]) {
            relapses = 0;
            recovered = false;
        }
    }
}
