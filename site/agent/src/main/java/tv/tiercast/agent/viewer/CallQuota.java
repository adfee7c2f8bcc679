package tv.tiercast.agent.viewer;

/**
 * Paces a lane's calls to the viewers that it has taken over, and that wait for nothing. A busy lane ticks less often, so it
 * never calls more than it can take in. See journal/where-a-takeovers-time-goes.md.
 */
public final class CallQuota {
    private static final int PER_TICK = 250;
    /** Openings and requests come first, but viewers are measured only once they have come. */
    private static final int PER_BUSY_TICK = 8;

    private int left;

    /** Begins a tick. The lane is busy if a site waits for its turn to plan. */
    public void onTick(boolean busy) {
        left = busy ? PER_BUSY_TICK : PER_TICK;
    }

    /** Counts one more call, if there is room for it. */
    boolean take() {
        if (left == 0) {
            return false;
        }
        left--;
        return true;
    }
}
