package tv.tiercast.controller.shard;

/** What a leader tells its sites to expect of its next commit. */
final class CommitTimes {
    /** Sites that expect more leave out reports that they need, and may then lower a viewer that could have risen. */
    private static final long HARMLESS_MS = 1_500;

    private final RecentLongest recent = new RecentLongest();

    // A round is the commit of an entry that was proposed after the last round had ended.
    private long roundEndedMs = Long.MIN_VALUE;
    private int slowRounds;

    void add(long proposedMs, long nowMs) {
        recent.add(nowMs - proposedMs, nowMs);
        if (proposedMs >= roundEndedMs) {
            roundEndedMs = nowMs;
            slowRounds = nowMs - proposedMs > HARMLESS_MS ? slowRounds + 1 : 0;
        }
    }

    /** The slowest of late. One stall says nothing about the next commit, so it takes two in a row to expect harm. */
    long expectedMs(long oldestOpenMs, long nowMs) {
        long longestMs = Math.max(recent.longestMs(nowMs), oldestOpenMs);
        return slowRounds > 1 ? longestMs : Math.min(longestMs, HARMLESS_MS);
    }
}
