package tv.tiercast.agent.site;

import java.util.List;
import tv.tiercast.agent.gate.InstallBacklog;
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
    /** Two clocks may drift apart by one part in this many. */
    private static final long DRIFT = 1_000;

    private final int site;
    private final ViewerBriefs viewers;
    private final InstallBacklog backlog;
    private final ForwarderLink forwarder;
    private long listeners;
    private long dueMs;
    private long ownerClockId;
    private long ownerMs;
    private long aheadOfOwnerMs;

    Briefings(int site, ViewerBriefs viewers, InstallBacklog backlog, ForwarderLink forwarder) {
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
            dueMs = (nowMs / PERIOD_MS + 1) * PERIOD_MS; // with the lane's other sites, in one frame
            forwarder.send(ForwarderCall.newBuilder()
                    .setSite(site)
                    .setBrief(Briefing.newBuilder()
                            .setClockId(clockId)
                            .setNowMs(nowMs)
                            .setForwarderUs(forwarder.deadlineUs(nowMs))
                            .addAllViewers(briefs))
                    .build());
        }
    }

    long nextDueMs() {
        return listeners == 0 ? Long.MAX_VALUE : dueMs;
    }

    void take(Briefing briefing, long nowMs) {
        briefing.getViewersList().forEach(brief -> viewers.take(brief, nowMs));
        if (briefing.getForwarderUs() != 0) {
            readClock(briefing, nowMs);
        }
    }

    /** A briefing that was held up would make measurements look young, so the most cautious reading stands. */
    private void readClock(Briefing briefing, long nowMs) {
        long sentMs = nowMs + Math.min(0, Math.floorDiv(briefing.getForwarderUs() - forwarder.timeUs(nowMs), 1_000));
        long aheadMs = sentMs - briefing.getNowMs();
        if (briefing.getClockId() == ownerClockId) {
            aheadMs = Math.min(aheadMs, aheadOfOwnerMs + briefing.getNowMs() / DRIFT - ownerMs / DRIFT);
        }
        ownerClockId = briefing.getClockId();
        ownerMs = briefing.getNowMs();
        aheadOfOwnerMs = aheadMs;
        backlog.notePredecessor(ownerClockId, ownerMs, ownerMs + aheadMs);
    }
}
