package tv.tiercast.core.link;

/**
 * Turns the {@link LinkFilter}s of one site into {@link LinkState}s. For each digest, call {@link #begin}, then
 * {@link #count} for every admitted viewer, then {@link #survey} for each, then {@link #oldestMeasurementMs}.
 *
 * <p>Loss from upstream is left out of the states: all loss while the site's uplink is in doubt, and at other times as
 * much as most of a channel or a site lose together.
 */
public final class LinkSurvey {
    private final LossWitnesses witnesses = new LossWitnesses();

    private long nowMs = Long.MIN_VALUE / 2;
    private long aheadMs;
    private long oldestMs;
    private int servedMs;
    private int countedMs;
    private long doubtedFromMs = Long.MIN_VALUE / 2;
    private long doubtedUntilMs = Long.MIN_VALUE / 2;

    /** The uplink may be dropping packets now. Call it often for as long as that lasts. */
    public void doubtUplink(long nowMs) {
        doubtedFromMs = nowMs - doubtedUntilMs > LinkFilter.WINDOW_MS ? nowMs : doubtedFromMs;
        doubtedUntilMs = nowMs;
    }

    /** The site has been served for a period. The next survey counts that towards its viewers' silences. */
    public void countPeriod(long periodMs) {
        servedMs = (int) Math.min(LinkFilter.LAPSE_MS, periodMs);
    }

    public void begin(long nowMs) {
        begin(nowMs, 0);
    }

    /** For states that are dated {@code aheadMs} into the future, at {@code nowMs}, so that they outlast a slow path. */
    public void begin(long nowMs, long aheadMs) {
        this.aheadMs = aheadMs;
        countedMs = servedMs;
        servedMs = 0;
        witnesses.clear();
        this.nowMs = nowMs;
        oldestMs = nowMs;
    }

    /** Notes how much the viewer loses, so that the survey can tell how much loss is shared. */
    public void count(LinkFilter viewer, int channel, int presentKbps) {
        if (presentKbps > 0 && viewer.isWitness(nowMs)) {
            witnesses.add(channel, viewer.mostLossLevel(viewer.count(nowMs)), nowMs - viewer.measuredMs(0));
        }
    }

    /**
     * One viewer's state for the digest under way.
     *
     * @param ladderKbps the rates of its channel's tiers, rising; not empty
     * @param presentKbps the tier that it holds; 0 if parked
     */
    public int survey(LinkFilter viewer, int channel, int[] ladderKbps, int presentKbps) {
        int fresh = viewer.countForSurvey(nowMs, aheadMs);
        oldestMs = Math.min(oldestMs, viewer.oldestMs(fresh, nowMs));
        viewer.endDoubt();
        if (viewer.mostLossLevel(fresh) > 0 && viewer.isWitness(nowMs)) {
            shareLoss(viewer, channel, fresh);
        } else {
            viewer.shareNothing();
        }
        return viewer.timeSilence(viewer.state(ladderKbps, presentKbps, fresh, nowMs), fresh, countedMs);
    }

    private void shareLoss(LinkFilter viewer, int channel, int fresh) {
        int sharedLevel = witnesses.sharedLevel(channel);
        viewer.share(sharedLevel, witnesses.recentLevel(channel), nowMs);
        if (viewer.losesMoreThanShared(fresh)) {
            viewer.awaitWitnesses(witnesses.possibleLevel(channel, nowMs - viewer.lossSinceMs(fresh)), fresh);
        }
        if (nowMs - doubtedUntilMs <= LinkFilter.WINDOW_MS + LossWindow.REPORT_COVERS_MS) {
            viewer.doubtUplink(doubtedFromMs, doubtedUntilMs, fresh);
        }
        if (fresh > 0 && sharedLevel > 0) {
            oldestMs =
                    Math.min(oldestMs, nowMs - LinkFilter.WINDOW_MS); // the state rests on its neighbours' reports too
        }
    }

    /** No measurement behind any state since {@link #begin} is older; the time given to it if there is none. */
    public long oldestMeasurementMs() {
        return oldestMs;
    }

    /**
     * The state to send with a join or channel change, at any time. It rests on the viewer's own reports alone, the
     * oldest of which is at {@link LinkFilter#oldestMeasurementMs}.
     *
     * @param ladderKbps of the channel asked for
     * @param presentKbps the tier that the viewer holds on its present channel; 0 for a join
     */
    public int forRequest(LinkFilter viewer, int[] ladderKbps, int presentKbps, long nowMs) {
        return viewer.stateForRequest(ladderKbps, presentKbps, false, nowMs);
    }

    /** The same for a request for the channel that the viewer has, which ends none of its hold-downs. */
    public int forRepeatedChannel(LinkFilter viewer, int[] ladderKbps, int presentKbps, long nowMs) {
        return viewer.stateForRequest(ladderKbps, presentKbps, true, nowMs);
    }
}
