package tv.tiercast.controller.site;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.link.AgentLink;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.Mend;

/** One replica's dealings with one owner of a site. None of it is replicated. */
final class OwnerSession {
    final SiteContact contact = new SiteContact();
    final Measurements measurements = new Measurements();
    final ControllerRequestQueue requests;
    final SiteFeed feed;

    /** The ledger's version when the session began, which is no older than its owner's grant. */
    final long firstVersion;

    private final SiteLog log;
    private final SiteHost host;
    private final long startedAtMs;
    private final MissedCuts missedCuts = new MissedCuts();
    private @Nullable Mend mend;

    OwnerSession(SiteLog log, SiteHost host) {
        this.log = log;
        this.host = host;
        this.requests = new ControllerRequestQueue(log.ledger().throughSeq());
        this.feed = new SiteFeed(log, contact, host);
        this.startedAtMs = host.nowMs();
        this.firstVersion = log.ledger().version();
    }

    void onMessage(MessageOrigin origin, FromSite message, boolean withStates) {
        contact.onMessage(message, host.nowMs(), host.node().wallMs().getAsLong());
        log.forgetRecordsThrough(contact.installedVersion());
        AgentLink link = origin.link();
        if (link != null) {
            feed.bind(link);
        } else {
            feed.onRelayedBy(origin.passedOnBy());
        }
        boolean newCapacity = message.hasDigest() && takeDigest(message, withStates, link != null);
        requests.addAll(message.getRequestsList(), host.nowMs());
        missedCuts.count(message.getMissedFallbacksList(), host.node().counters());
        if (message.hasMend() && (mend == null || message.getMend().getId() > mend.getId())) {
            mend = message.getMend();
        }
        if (link != null) {
            reply(message);
            if (message.getRelay() || newCapacity || message.getRequestsCount() > 0 || message.hasMend()) {
                passOn(message, withStates);
            }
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

    long latestSiteMs() {
        return contact.latestSiteMs(host.nowMs(), host.node().wallMs().getAsLong());
    }

    /** For how long this replica has listened without hearing the owner. */
    long silentMs() {
        return Math.min(contact.silentMs(host.nowMs()), host.nowMs() - startedAtMs);
    }

    /** Tells whether the digest holds a link capacity that is not yet in the ledger. */
    private boolean takeDigest(FromSite message, boolean withStates, boolean direct) {
        host.node().counters().count(Counter.DIGESTS_RECEIVED);
        // A digest that was passed on for its capacity alone may have overtaken the one before it.
        if (withStates
                && !measurements.accept(message.getClockId(), message.getDigest())
                && (direct || message.getRelay())) {
            feed.askForFullDigest();
        }
        boolean news = contact.onDigest(message.getDigest(), log.capacityKbps());
        OptionalLong capacityKbps = contact.capacityKbps();
        return news && capacityKbps != null && !capacityKbps.equals(log.capacityKbps());
    }

    private void reply(FromSite message) {
        if (message.getRelay()) {
            feed.startRelaying();
        }
        if (message.hasAttach()) {
            feed.resendKeys();
        }
        if (message.getCatchUp()) {
            feed.resendRecords();
        }
        if (message.hasAttach() || message.getCatchUp() || feed.isSource()) {
            feed.push();
        }
    }

    private void passOn(FromSite message, boolean withStates) {
        if (!host.isLeading()) {
            // A digest without its states would pass for one in which nothing changed.
            FromSite whole =
                    withStates ? message : message.toBuilder().clearDigest().build();
            host.tellLeader(PeerMessage.newBuilder().setPassedOn(whole));
        }
    }
}
