package tv.tiercast.controller.site;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.LinkStates;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.vitals.ViewerDamage;

/**
 * Asks a site's owner for what only a query needs: word of all that it has delivered, and its viewers' link states. Queries
 * share the questions, so that what they cost the site and its link does not grow with their number.
 */
final class OwnerSurvey {
    static final long WAIT_MS = 1000;

    private static final long BETWEEN_QUESTIONS_MS = 10;

    /** States serve further queries for a millisecond for each so many viewers, and so take at most 4 Mbit/s. */
    private static final int VIEWERS_PER_MS = 50;

    /** States that have not come are awaited so many times as long, since a thin path may still be carrying them. */
    private static final int PATIENCE = 10;

    /** After that an answer is no longer even an estimate. */
    private static final long KEPT_MS = 60_000;

    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    /** It needs the answer to this question, or a later one. */
    private record Query(long id, Runnable then) {}

    private final SiteLog log;
    private final SiteHost host;
    private final Consumer<ToSite.Builder> toOwner;
    private final ArrayDeque<Query> waiting = new ArrayDeque<>(0);
    private long lastId;
    private long answeredId;
    private long askedMs = LONG_AGO;
    private boolean questionDue;

    /** Of the question for states that is unanswered; 0 if none is. */
    private long statesId;

    private long statesAgainMs = LONG_AGO;
    private LinkStates links = LinkStates.getDefaultInstance();
    private long linksClockId;
    private long linksSiteMs;
    private long forgetMs = Long.MAX_VALUE;

    OwnerSurvey(SiteLog log, SiteHost host, Consumer<ToSite.Builder> toOwner) {
        this.log = log;
        this.host = host;
        this.toOwner = toOwner;
        this.lastId = (long) host.node().id() << Integer.SIZE;
    }

    /** Runs the task once the owner has answered a question that is yet to be put, or has had its time. */
    void ask(Runnable then) {
        long id = lastId + 1;
        waiting.add(new Query(id, then));
        if (!questionDue) {
            questionDue = true;
            host.after(Math.max(0, askedMs + BETWEEN_QUESTIONS_MS - host.nowMs()), this::putQuestion);
            host.after(WAIT_MS, () -> closeThrough(id));
        }
    }

    /** It has not been asked, and the last one's states do not count. */
    void onNewOwner() {
        statesAgainMs = LONG_AGO;
    }

    /** Returns false if another replica has asked. */
    boolean onAnswer(FromSite message) {
        LinkStates states = message.getLinkStates();
        if (states.getId() >>> Integer.SIZE != host.node().id()) {
            return false;
        }
        if (states.getId() > lastId
                || states.getViewerCount() != states.getLinkCount()
                || states.getViewerCount() > 2 * Ledger.MAX_VIEWERS) {
            return true;
        }
        if (states.getId() == statesId || (statesId != 0 && states.getViewerCount() > 0)) {
            take(states, message);
        }
        answeredId = Math.max(answeredId, states.getId());
        closeThrough(statesId == 0 ? answeredId : Math.min(answeredId, statesId - 1));
        return true;
    }

    LinkStates links() {
        return links;
    }

    /** Whether those come from this agent, and are young enough to plan with. */
    boolean isFresh(long ownerClockId, long siteNowMs) {
        return links.getId() != 0 && linksClockId == ownerClockId && Measurements.isUsable(linksSiteMs, siteNowMs);
    }

    List<ViewerDamage> damaged() {
        return links.getDamagedList();
    }

    void tick() {
        if (host.nowMs() >= forgetMs) {
            links = LinkStates.getDefaultInstance();
            forgetMs = Long.MAX_VALUE;
        }
    }

    private void putQuestion() {
        questionDue = false;
        askedMs = host.nowMs();
        lastId++;
        if (askedMs >= statesAgainMs) {
            statesId = lastId;
            statesAgainMs = askedMs + Math.max(WAIT_MS / 2, PATIENCE * servesForMs());
        }
        toOwner.accept(ToSite.newBuilder().setWantLinkStates(lastId).setWithoutStates(statesId != lastId));
    }

    private void take(LinkStates states, FromSite message) {
        statesId = 0;
        statesAgainMs = host.nowMs() + servesForMs();
        forgetMs = host.nowMs() + KEPT_MS;
        links = states;
        linksClockId = message.getClockId();
        linksSiteMs = message.getNowMs();
    }

    private long servesForMs() {
        return log.delivered().viewers() / VIEWERS_PER_MS;
    }

    private void closeThrough(long id) {
        while (!waiting.isEmpty() && waiting.element().id <= id) {
            waiting.remove().then.run();
        }
    }
}
