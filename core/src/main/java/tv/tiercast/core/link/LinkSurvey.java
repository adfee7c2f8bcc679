package tv.tiercast.core.link;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * Turns the {@link LinkFilter}s of one site into {@link LinkState}s. For each digest, call {@link #begin}, then
 * {@link #count} for every admitted viewer, then {@link #survey} for each, then {@link #oldestMeasurementMs}.
 *
 * <p>Loss from upstream is left out of the states: all loss while the site's uplink is in doubt, and at other times loss
 * that most of a channel or a site shares.
 */
public final class LinkSurvey {
    private static final int WHOLE_SITE = 0;

    private final LossCensus census = new LossCensus();
    private final LossWitnesses witnesses = new LossWitnesses();
    /** By channel, when its loss was last shared. A slow viewer's report of that outlives its neighbours'. */
    private final Int2LongOpenHashMap sharedUntilMs = new Int2LongOpenHashMap(0);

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
        if (census.isSharedBySite()) {
            sharedUntilMs.put(WHOLE_SITE, nowMs);
        }
        census.forEachSharing(channel -> sharedUntilMs.put(channel, nowMs));
        census.clear();
        witnesses.clear();
        this.nowMs = nowMs;
        oldestMs = nowMs;
    }

    /** Notes whether the viewer loses packets, so that the survey can tell whose loss is shared. */
    public void count(LinkFilter viewer, int channel, int presentKbps) {
        int fresh = viewer.count(nowMs);
        if (fresh > 0 && presentKbps > 0) {
            boolean lossy = viewer.showsLoss(fresh);
            census.count(channel, lossy);
            if (!lossy) {
                witnesses.add(channel, nowMs - viewer.measuredMs(0));
                witnesses.add(WHOLE_SITE, nowMs - viewer.measuredMs(0));
            }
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
        boolean lossy = viewer.showsLoss(fresh);
        boolean shared = lossy && mayBeShared(viewer, channel, fresh);
        boolean doubted = nowMs - doubtedUntilMs <= LinkFilter.WINDOW_MS
                && (lossy || viewer.showsOverflow(fresh))
                && viewer.liesWithin(doubtedFromMs, doubtedUntilMs, fresh);
        oldestMs = Math.min(oldestMs, shared ? nowMs - LinkFilter.WINDOW_MS : viewer.oldestMs(fresh, nowMs));
        return viewer.timeSilence(
                viewer.state(ladderKbps, presentKbps, shared || doubted, fresh, nowMs), fresh, countedMs);
    }

    private boolean mayBeShared(LinkFilter viewer, int channel, int fresh) {
        long untilMs = Math.max(
                sharedUntilMs.getOrDefault(channel, Long.MIN_VALUE),
                sharedUntilMs.getOrDefault(WHOLE_SITE, Long.MIN_VALUE));
        if (census.isShared(channel) || (fresh < 3 && viewer.isEnough(fresh) && viewer.measuredMs(0) < untilMs)) {
            return true;
        }
        // Two reports span a turn of all the neighbours. A lone one may be the first to tell of what they all suffer.
        long ageMs = nowMs - viewer.measuredMs(0);
        return fresh == 1
                && viewer.isEnough(fresh)
                && census.mayBeShared(channel, witnesses.since(channel, ageMs), witnesses.since(WHOLE_SITE, ageMs));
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
