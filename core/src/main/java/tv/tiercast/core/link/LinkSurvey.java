package tv.tiercast.core.link;

import java.util.List;

/**
 * Turns the {@link LinkFilter}s of one site into {@link LinkState}s, which leave out the {@link UpstreamLoss}. For each
 * survey, call {@link #begin}, then {@link #survey} for every admitted viewer, then {@link #oldestMeasurementMs}.
 */
public final class LinkSurvey {
    /** A hold-down that ends this close to a move's delivery is still a fair ground for it. */
    private static final long UNSEEN_MS = 900;

    private final UpstreamLoss upstream;

    private long nowMs = Long.MIN_VALUE / 2;
    private long aheadMs;
    private long oldestMs;
    private int servedMs;
    private int countedMs;

    /** For a site that loses nothing upstream. */
    public LinkSurvey() {
        this(new UpstreamLoss());
    }

    public LinkSurvey(UpstreamLoss upstream) {
        this.upstream = upstream;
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
        countedMs = servedMs;
        servedMs = 0;
        resume(nowMs, aheadMs);
    }

    /** As {@link #begin}, for further viewers of the same survey at a later time. */
    public void resume(long nowMs, long aheadMs) {
        this.aheadMs = aheadMs;
        upstream.review(nowMs - aheadMs);
        this.nowMs = nowMs;
        oldestMs = nowMs;
    }

    /**
     * One viewer's state for the survey under way.
     *
     * @param ladderKbps the rates of its channel's tiers, rising; not empty
     * @param presentKbps the tier that it holds; 0 if parked
     */
    public int survey(LinkFilter viewer, int channel, int[] ladderKbps, int presentKbps) {
        int fresh = viewer.countForSurvey(nowMs, aheadMs);
        oldestMs = Math.min(oldestMs, viewer.oldestMs(fresh, nowMs));
        viewer.attribute(upstream, channel, presentKbps, fresh);
        return viewer.timeSilence(viewer.state(ladderKbps, presentKbps, fresh, nowMs - aheadMs), fresh, countedMs);
    }

    /** Adds to a viewer's state what the survey has left out by being dated ahead: whether room should be kept for it. */
    public int withWish(int state, LinkFilter viewer, int[] ladderKbps) {
        return aheadMs > 0 && !LinkState.showsGoal(state) && viewer.outgrows(ladderKbps, nowMs - aheadMs)
                ? LinkState.wantingMore(state)
                : state;
    }

    /** At any time, for the viewer of a plan whose reports must be fresh in {@code aheadMs}. */
    public SecondLook lookAgain(
            LinkFilter viewer, int channel, int[] ladderKbps, int presentKbps, long nowMs, long aheadMs) {
        int fresh = viewer.count(nowMs + aheadMs);
        upstream.review(nowMs);
        viewer.attribute(upstream, channel, presentKbps, fresh);
        return new SecondLook(
                viewer.stateForRide(ladderKbps, fresh, nowMs),
                viewer.oldestMs(fresh, nowMs),
                viewer.mayShowKbps(ladderKbps, nowMs, nowMs + Math.max(0, aheadMs - UNSEEN_MS)),
                List.of());
    }

    /** No measurement behind any state since {@link #begin} is older; the time given to it if there is none. */
    public long oldestMeasurementMs() {
        return oldestMs;
    }

    /**
     * The state to send with a join or channel change, at any time. The oldest report behind it is at
     * {@link LinkFilter#oldestMeasurementMs}.
     *
     * @param presentChannel 0 for a join
     * @param ladderKbps of the channel asked for
     * @param presentKbps the tier that the viewer holds on its present channel; 0 for a join
     */
    public int forRequest(LinkFilter viewer, int presentChannel, int[] ladderKbps, int presentKbps, long nowMs) {
        return forRequest(viewer, presentChannel, false, ladderKbps, presentKbps, nowMs, 0);
    }

    /** The same for a request for the channel that the viewer has, which ends none of its hold-downs. */
    public int forRepeatedChannel(LinkFilter viewer, int channel, int[] ladderKbps, int presentKbps, long nowMs) {
        return forRequest(viewer, channel, true, ladderKbps, presentKbps, nowMs, 0);
    }

    /** Either of those, from only the reports that will still be fresh in {@code aheadMs}. */
    public int forRequest(
            LinkFilter viewer,
            int presentChannel,
            boolean sameChannel,
            int[] ladderKbps,
            int presentKbps,
            long nowMs,
            long aheadMs) {
        upstream.review(nowMs);
        viewer.attribute(upstream, presentChannel, presentKbps, viewer.count(nowMs + aheadMs));
        return viewer.stateForRequest(ladderKbps, presentKbps, sameChannel, nowMs, aheadMs);
    }
}
