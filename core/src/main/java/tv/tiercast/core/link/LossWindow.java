package tv.tiercast.core.link;

/**
 * Which of the loss in a viewer's reports is its own. Its site's {@link LinkSurvey} says how much its neighbours share, as a
 * {@link LinkState#levelOf level}. A report's loss is its own if it is more than one level, a factor of two, above that.
 * Only fresh reports set that level. Older ones can put a verdict off, and no more.
 */
abstract class LossWindow extends ReportWindow {
    /** A paced stream that loses this much, and arrives below its rate, does not fit. */
    static final int OVERFLOW_LOSS_PPM = 20_000;

    /** A paced viewer that loses more is lowered whoever shares it. If the uplink has no reading, nothing else makes it fit. */
    private static final int MOST_SHARED_OVERFLOW_PPM = 250_000;

    /** The second before a report, and what its date may be off by. */
    static final long REPORT_COVERS_MS = 1_200;

    /** For how long a slow viewer is expected to report again. */
    private static final int SLOW_TURN_MS = 30_000;

    /** For how long before the newest report the loss has not jumped; at most {@link #SLOW_TURN_MS}. */
    private static final Column STEADY_MS = LAYOUT.add(Short.SIZE);

    private static final Column SHARED_LEVEL = LAYOUT.add(6);

    /** What the neighbours shared when it last measured, or since, by reports of any age. */
    private static final Column RECENT_LEVEL = LAYOUT.add(6);

    /** The neighbours have yet to say whether they share its loss. */
    private static final Column UNWITNESSED = LAYOUT.add(1);

    private static final Column UPLINK_DOUBTED = LAYOUT.add(1);

    /** When the neighbours were first seen to lose less than the recent level. */
    private static final int RECENT_UNTIL_MS = LAYOUT.addCells(1);

    LossWindow(long[] cells, int at) {
        super(cells, at);
    }

    @Override
    final void beforeAdding(long measuredMs, int lossPpm) {
        boolean steady = lossPpm(0) >= LinkState.LEAST_LOSS_PPM && !exceeds(lossPpm, LinkState.levelOf(lossPpm(0)));
        set(STEADY_MS, steady ? (int) Math.min(SLOW_TURN_MS, get(STEADY_MS) + measuredMs - measuredMs(0)) : 0);
    }

    /** Whether it has reported lately enough, for its habits, to be one of those that may share a loss. */
    final boolean isWitness(long nowMs) {
        return count(nowMs - (isSlow() ? SLOW_TURN_MS - MAX_AGE_MS : SLOW_GAP_MS)) > 0;
    }

    /** The most that its fresh reports show, or its last one if none is fresh. */
    final int mostLossLevel(int count) {
        int mostPpm = lossPpm(0);
        for (int i = 1; i < count; i++) {
            mostPpm = Math.max(mostPpm, lossPpm(i));
        }
        return LinkState.levelOf(mostPpm);
    }

    /** When it began to lose what every fresh report shows. A neighbour that has not measured since may lose as much. */
    final long lossSinceMs(int count) {
        return Math.min(measuredMs(0) - get(STEADY_MS), measuredMs(Math.max(0, count - 1)));
    }

    /** Takes the level of loss that its neighbours' fresh reports share, and the level that their last ones do. */
    final void share(int sharedLevel, int recentLevel, long nowMs) {
        set(SHARED_LEVEL, sharedLevel);
        // A slow viewer's report of a shared loss outlives its neighbours', so only a later one is held to a lower
        // level.
        int level = Math.max(sharedLevel, recentLevel);
        long untilMs = Math.min(cell(RECENT_UNTIL_MS), nowMs);
        if (level >= get(RECENT_LEVEL) || measuredMs(0) >= untilMs) {
            set(RECENT_LEVEL, level);
            untilMs = Long.MAX_VALUE;
        }
        setCell(RECENT_UNTIL_MS, untilMs);
    }

    /** Whether every fresh report shows more loss than its neighbours share. */
    final boolean losesMoreThanShared(int count) {
        return count > 0 && exceeds(leastLossPpm(count), get(SHARED_LEVEL));
    }

    /** Takes the level that they may have reached since {@link #lossSinceMs}. */
    final void awaitWitnesses(int possibleLevel, int count) {
        set(UNWITNESSED, !exceeds(leastLossPpm(count), Math.max(possibleLevel, get(RECENT_LEVEL))));
    }

    /** The uplink was in doubt for this period. Loss counts once two reports from outside it show as much as any. */
    final void doubtUplink(long fromMs, long untilMs, int count) {
        int mostLevel = mostLossLevel(count);
        int outside = 0;
        for (int i = 0; i < count; i++) {
            boolean isOutside = measuredMs(i) < fromMs || measuredMs(i) - REPORT_COVERS_MS > untilMs;
            outside += isOutside && LinkState.levelOf(lossPpm(i)) + 1 >= mostLevel ? 1 : 0;
        }
        set(UPLINK_DOUBTED, outside < Math.min(2, count));
    }

    /** For a viewer that loses nothing. */
    final void shareNothing() {
        set(SHARED_LEVEL, 0);
        set(RECENT_LEVEL, 0);
    }

    /** Loss that is not known to be shared is its own again. */
    final void endDoubt() {
        set(UNWITNESSED, false);
        set(UPLINK_DOUBTED, false);
    }

    /** Whether nobody can say yet whose its loss is. */
    final boolean isLossInDoubt() {
        return is(UNWITNESSED) || is(UPLINK_DOUBTED);
    }

    /** Whether a report is of a stream that did not fit the viewer's own line. */
    final boolean overflowsOwnLine(int index) {
        return has(index, OVERFLOW)
                && (isOwn(index) || (lossPpm(index) > MOST_SHARED_OVERFLOW_PPM && !is(UPLINK_DOUBTED)));
    }

    final boolean anyOverflowsOwnLine(int count) {
        for (int i = 0; i < count; i++) {
            if (overflowsOwnLine(i)) {
                return true;
            }
        }
        return false;
    }

    /** The loss events of its own that every one of the newest reports shows. */
    final int ownEventsPpm(int count) {
        int least = Integer.MAX_VALUE;
        for (int i = 0; i < count; i++) {
            least = Math.min(least, isOwn(i) ? eventsPpm(i) : 0);
        }
        return least;
    }

    /** Whether one of the newest reports shows loss, whoever's it is. */
    final boolean showsLoss(int count) {
        for (int i = 0; i < count; i++) {
            if (eventsPpm(i) >= LinkState.LEAST_LOSS_PPM || has(i, OVERFLOW)) {
                return true;
            }
        }
        return false;
    }

    /** What a stream loses by not fitting its link says nothing about how a lower tier would fare. */
    final int eventsPpm(int index) {
        return has(index, OVERFLOW) ? 0 : lossPpm(index) / burstPackets(index);
    }

    private boolean isOwn(int index) {
        return !isLossInDoubt() && exceeds(lossPpm(index), get(SHARED_LEVEL));
    }

    private static boolean exceeds(int lossPpm, int level) {
        return LinkState.levelOf(lossPpm) > (level == 0 ? 0 : level + 1);
    }
}
