package tv.tiercast.agent.site;

import java.util.List;
import tv.tiercast.agent.gate.Backlog;
import tv.tiercast.agent.link.ForwarderLink;
import tv.tiercast.agent.viewer.ViewerBriefs;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.standby.Briefing;
import tv.tiercast.protocol.standby.ViewerBrief;

/**
 * Sends the owner's briefings, and takes them as a standby. Each also sets the owner's clock against the forwarder's, so
 * that a successor can date the records that were on their way, and need not have them planned again.
 */
final class Briefings {
    private static final long PERIOD_MS = 2_000;

    private final int site;
    private final ViewerBriefs viewers;
    private final Backlog backlog;
    private final ForwarderLink forwarder;
    private long listeners;
    private long dueMs;

    Briefings(int site, ViewerBriefs viewers, Backlog backlog, ForwarderLink forwarder) {
        this.site = site;
        this.viewers = viewers;
        this.backlog = backlog;
        this.forwarder = forwarder;
    }

    /** @param newListeners a fingerprint of the other agents; 0 if there is none, or we do not own the site */
    void advance(long newListeners, long clockId, long nowMs) {
        if (newListeners != listeners) {
            listeners = newListeners;
            viewers.restart(listeners != 0);
            dueMs = nowMs;
        }
        List<ViewerBrief> briefs = viewers.next(nowMs);
        if (listeners != 0 && (nowMs >= dueMs || !briefs.isEmpty())) {
            dueMs = nowMs + PERIOD_MS;
            forwarder.send(ForwarderCall.newBuilder()
                    .setSite(site)
                    .setBrief(Briefing.newBuilder()
                            .setClockId(clockId)
                            .setNowMs(nowMs)
                            .setForwarderUs(forwarder.timeUs(nowMs))
                            .addAllViewers(briefs))
                    .build());
        }
    }

    void take(Briefing briefing, long nowMs) {
        // The forwarder enforces deadlines on its own clock, so this is the inverse of our own conversion to that.
        long sentMs = nowMs + Math.floorDiv(briefing.getForwarderUs() - forwarder.timeUs(nowMs), 1_000);
        backlog.notePredecessor(briefing.getClockId(), briefing.getNowMs(), Math.min(sentMs, nowMs));
        briefing.getViewersList().forEach(brief -> viewers.take(brief, nowMs));
    }
}
