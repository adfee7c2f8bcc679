package tv.tiercast.controller.site;

import java.util.ArrayDeque;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.LinkStates;
import tv.tiercast.protocol.site.Survey;
import tv.tiercast.protocol.site.ToSite;

/** Asks a site's owner for its viewers' link states, which only a query needs. */
final class OwnerSurvey {
    static final long WAIT_MS = 1000;

    /** After that an answer is no longer even an estimate. */
    private static final long KEPT_MS = 60_000;

    private record Question(long id, Runnable then) {}

    private final SiteHost host;
    private final AgentFeeds agents;
    private final ArrayDeque<Question> open = new ArrayDeque<>(0);
    private long lastId;
    private Measurements measurements = new Measurements();
    private long forgetMs = Long.MAX_VALUE;

    OwnerSurvey(SiteHost host, AgentFeeds agents) {
        this.host = host;
        this.agents = agents;
        this.lastId = (long) host.node().id() << Integer.SIZE;
    }

    /** Runs the task once the owner has answered, or has had its time. */
    void ask(OwnerContact owner, Runnable then) {
        long id = ++lastId;
        open.add(new Question(id, then));
        owner.ways().forEach(way -> agents.reply(way, ToSite.newBuilder().setWantLinkStates(id)));
        host.after(WAIT_MS, () -> closeThrough(id));
    }

    /** Returns false if another replica has asked. */
    boolean onAnswer(FromSite message) {
        LinkStates states = message.getLinkStates();
        if (states.getId() >>> Integer.SIZE != host.node().id()) {
            return false;
        }
        if (open.isEmpty()
                || states.getViewerCount() != states.getLinkCount()
                || states.getViewerCount() > 2 * Ledger.MAX_VIEWERS) {
            return true;
        }
        measurements = new Measurements();
        forgetMs = host.nowMs() + KEPT_MS;
        measurements.accept(
                message.getClockId(),
                Survey.newBuilder()
                        .setFull(true)
                        .setOldestMeasurementMs(message.getNowMs())
                        .addAllViewer(states.getViewerList())
                        .addAllLink(states.getLinkList())
                        .build());
        closeThrough(states.getId());
        return true;
    }

    Measurements measurements() {
        return measurements;
    }

    void tick() {
        if (host.nowMs() >= forgetMs) {
            measurements = new Measurements();
            forgetMs = Long.MAX_VALUE;
        }
    }

    private void closeThrough(long id) {
        while (!open.isEmpty() && open.element().id <= id) {
            open.remove().then.run();
        }
    }
}
