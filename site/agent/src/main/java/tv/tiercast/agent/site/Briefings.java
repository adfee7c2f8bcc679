package tv.tiercast.agent.site;

import java.util.List;
import tv.tiercast.agent.link.ForwarderLink;
import tv.tiercast.agent.viewer.Audience;
import tv.tiercast.agent.viewer.ViewerBriefs;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.standby.Briefing;
import tv.tiercast.protocol.standby.ViewerBrief;
import tv.tiercast.protocol.standby.ViewerReports;

/** Sends the owner's briefings, and takes them as a standby. */
final class Briefings {
    /** A standby's count of a silence is behind by up to this. */
    private static final long PERIOD_MS = 1_000;

    /** An owner that has not spoken of a round for this long will not finish one. */
    private static final long ROUND_PATIENCE_MS = 3_000;

    private final int site;
    private final Audience audience;
    private final ViewerBriefs viewers;

    private final ForwarderLink forwarder;

    private long listeners;
    private long dueMs;

    private long roundEndedFor;
    private long roundHeardMs = Long.MAX_VALUE;

    Briefings(int site, Audience audience, ForwarderLink forwarder) {
        this.site = site;
        this.audience = audience;
        this.viewers = audience.briefs();

        this.forwarder = forwarder;
    }

    /** @param newListeners a fingerprint of the other agents; 0 if there is none, or we do not own the site */
    void advance(long newListeners, long nowMs) {
        if (newListeners != listeners) {
            listeners = newListeners;
            viewers.restart(listeners != 0);
            dueMs = nowMs;
        }
        List<Long> heard = viewers.takeHeard();
        if (!heard.isEmpty()) {
            send(Briefing.newBuilder().addAllHeard(heard));
        }
        List<ViewerBrief> briefs = viewers.next(nowMs);
        if (listeners != 0 && (nowMs >= dueMs || !briefs.isEmpty())) {
            dueMs = (nowMs / PERIOD_MS + 1) * PERIOD_MS; // with the lane's other sites, in one frame
            send(Briefing.newBuilder()
                    .addAllViewers(briefs)
                    .setCountedMs(viewers.takeCountedMs())
                    .setListeners(listeners)
                    .setMore(viewers.isInRound()));
        }
    }

    void passReports(boolean anyListener, long nowMs) {
        while (!audience.passedReports().isIdle()) {
            List<ViewerReports> reports = audience.passedReports().next(anyListener, forwarder.inStepSinceMs(), nowMs);
            if (reports.isEmpty()) {
                return;
            }
            send(Briefing.newBuilder().addAllReports(reports).setSavedUs(forwarder.timeUs(nowMs)));
        }
    }

    private void send(Briefing.Builder briefing) {
        forwarder.send(
                ForwarderCall.newBuilder().setSite(site).setBrief(briefing).build());
    }

    long nextDueMs() {
        return listeners == 0 ? Long.MAX_VALUE : dueMs;
    }

    void take(Briefing briefing, boolean owned, long nowMs) {
        audience.passedReports().take(briefing.getReportsList(), briefing.getSavedUs(), nowMs);
        if (owned) {
            briefing.getHeardList().forEach(viewers::onHeardByStandby);
            briefing.getUnmetList().forEach(viewer -> audience.onUnmetByStandby(viewer, nowMs));
            briefing.getLostHoldsList().forEach(brief -> viewers.onHoldsHandedBack(brief, nowMs));
        } else if (briefing.getListeners() != 0) {
            takeOwners(briefing, nowMs);
        }
    }

    private void takeOwners(Briefing briefing, long nowMs) {
        viewers.followCount(briefing.getCountedMs());
        briefing.getViewersList().forEach(brief -> viewers.take(brief, nowMs));
        List<ViewerBrief> lostHolds = viewers.takeLostHolds();
        if (!lostHolds.isEmpty()) {
            send(Briefing.newBuilder().addAllLostHolds(lostHolds));
        }
        List<Long> unmet = viewers.takeUnmet(nowMs);
        if (!unmet.isEmpty()) {
            send(Briefing.newBuilder().addAllUnmet(unmet));
        }
        roundEndedFor = briefing.getMore() ? 0 : briefing.getListeners();
        roundHeardMs = briefing.getMore() ? nowMs : roundHeardMs;
    }

    /**
     * As an agent that would take the site from a healthy owner: whether that has viewers left to describe.
     *
     * @param ownersListeners the fingerprint that it has of its listeners once it has seen us; 0 if there is no such owner
     */
    boolean awaitsRound(long ownersListeners, long nowMs) {
        roundHeardMs = Math.min(roundHeardMs, nowMs);
        return ownersListeners != 0 && ownersListeners != roundEndedFor && nowMs - roundHeardMs < ROUND_PATIENCE_MS;
    }
}
