package tv.tiercast.controller.site;

import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.link.AgentLink;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.Mend;
import tv.tiercast.replication.Replica;

/** One replica's dealings with one owner of a site. None of it is replicated. */
final class OwnerSession {
    /** A message that has been this long on its way, as after a pause, is no reason to plan. */
    private static final long STALE_MS = 300;

    final SiteContact contact = new SiteContact();
    final Measurements measurements = new Measurements();
    final RequestQueue requests;
    final SiteFeed feed;

    private final SiteLog log;
    private final SiteHost host;
    private final long startedAtMs;
    private @Nullable Mend mend;

    /** Whom the site last named. */
    int planner = Replica.NOBODY;

    int backup = Replica.NOBODY;
    long plannerSinceMs;
    boolean stale;

    OwnerSession(SiteLog log, SiteHost host) {
        this.log = log;
        this.host = host;
        this.requests = new RequestQueue(log.ledger().throughSeq());
        this.feed = new SiteFeed(log.ledger().site(), host);
        this.startedAtMs = host.nowMs();
    }

    void onMessage(AgentLink link, FromSite message, boolean withStates) {
        contact.onMessage(message, host.nowMs());
        feed.bind(link);
        stale = contact.siteNowMs(host.nowMs()) - message.getNowMs() > STALE_MS;
        int named = message.hasPlanner() ? message.getPlanner() : Replica.NOBODY;
        plannerSinceMs = named == planner ? plannerSinceMs : host.nowMs();
        planner = named;
        backup = message.hasBackup() ? message.getBackup() : Replica.NOBODY;
        if (message.hasDigest()) {
            takeDigest(message, withStates);
        }
        requests.addAll(message.getRequestsList());
        if (message.hasMend() && (mend == null || message.getMend().getId() > mend.getId())) {
            mend = message.getMend();
        }
        if (message.hasAttach() || planner == host.node().id()) {
            feed.pushKeys(message.hasAttach());
        }
    }

    /** The mend that is next to be answered, once this replica has the records that it speaks of. */
    @Nullable
    Mend openMend() {
        if (mend != null && mend.getId() <= log.mendId()) {
            mend = null;
        }
        return mend != null && mend.getHeldThrough() <= log.ledger().version() ? mend : null;
    }

    void dropMend() {
        mend = null;
    }

    /** For how long this replica has listened without hearing the owner. */
    long silentMs() {
        return Math.min(contact.silentMs(host.nowMs()), host.nowMs() - startedAtMs);
    }

    private void takeDigest(FromSite message, boolean withStates) {
        host.node().counters().count(Counter.DIGESTS_RECEIVED);
        if (withStates && !measurements.accept(message.getClockId(), message.getDigest())) {
            feed.askForFullDigest();
        }
        contact.onDigest(message.getDigest());
    }
}
