package tv.tiercast.agent.site;

import java.util.List;
import org.jspecify.annotations.Nullable;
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

    /** An owner that has not spoken of a round for this long will not finish one. */
    private static final long ROUND_PATIENCE_MS = 3_000;

    private final int site;
    private final ViewerBriefs viewers;

    private final ForwarderLink forwarder;
    private @Nullable InstallBacklog backlog;
    private long listeners;
    private long dueMs;
    private long ownerClockId;
    private long ownerMs;
    private long aheadOfOwnerMs;
    private long roundEndedFor;
    private long roundHeardMs = Long.MAX_VALUE;

    Briefings(int site, ViewerBriefs viewers, ForwarderLink forwarder) {
        this.site = site;
        this.viewers = viewers;

        this.forwarder = forwarder;
    }

    /** @param newListeners a fingerprint of the other agents; 0 if there is none, or we do not own the site */
    void advance(long newListeners, long clockId, long nowMs) {
        if (newListeners != listeners) {
            listeners = newListeners;
            viewers.restart(listeners != 0);
            dueMs = nowMs;
        }
        List<Long> heard = viewers.takeHeard();
        if (!heard.isEmpty()) {
            forwarder.send(ForwarderCall.newBuilder()
                    .setSite(site)
                    .setBrief(Briefing.newBuilder().addAllHeard(heard))
                    .build());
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
                            .addAllViewers(briefs)
                            .setListeners(listeners)
                            .setMore(viewers.isInRound()))
                    .build());
        }
    }

    void dateRecordsIn(InstallBacklog waiting) {
        backlog = waiting;
    }

    long nextDueMs() {
        return listeners == 0 ? Long.MAX_VALUE : dueMs;
    }

    void take(Briefing briefing, boolean owned, long nowMs) {
        if (owned) {
            briefing.getHeardList().forEach(viewers::onHeardByStandby);
        } else if (briefing.getHeardCount() == 0) {
            takeOwners(briefing, nowMs);
        }
    }

    private void takeOwners(Briefing briefing, long nowMs) {
        briefing.getViewersList().forEach(brief -> viewers.take(brief, nowMs));
        roundEndedFor = briefing.getMore() ? 0 : briefing.getListeners();
        roundHeardMs = briefing.getMore() ? nowMs : roundHeardMs;
        if (briefing.getForwarderUs() != 0) {
            readClock(briefing, nowMs);
        }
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
        if (backlog != null) {
            backlog.notePredecessor(ownerClockId, ownerMs, ownerMs + aheadMs);
        }
    }
}
