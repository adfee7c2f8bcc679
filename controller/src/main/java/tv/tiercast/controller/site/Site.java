package tv.tiercast.controller.site;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayDeque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.link.AgentLink;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.operator.LoadSample;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.wire.Declare;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.RejectedRecordException;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.Proposal;

/**
 * One site on one replica. Every replica keeps the same things, so that any of them can plan at once. The ledger follows
 * the site's writes, the newest of which may not be committed yet.
 */
public final class Site implements SiteView {
    private static final Logger LOG = LoggerFactory.getLogger(Site.class);

    /** Nobody waits for another planner's large record to be applied here, while viewers do wait for our own cuts. */
    private static final int LARGE_BYTES = 2 << 10;

    private static final long STAND_IN_MS = 100;

    final SiteLog log;
    final SiteHost host;
    final HeldDeclarations declarations = new HeldDeclarations();
    final Claims claims;

    /** Replaced when the site gets a new owner. */
    OwnerSession session;

    private final LoadSeries series = new LoadSeries();
    private final ArrayDeque<Proposal> putOff = new ArrayDeque<>(2);
    private final SiteLead lead;
    private long standInUntilMs = Long.MIN_VALUE;
    private long nextSampleMs;

    public Site(SiteLog log, SiteHost host) {
        this.log = log;
        this.host = host;
        this.claims = new Claims(log, host);
        this.session = new OwnerSession(log, host);
        this.nextSampleMs = host.nowMs() + log.ledger().site() * 37L % LoadSeries.PERIOD_MS;
        this.lead = new SiteLead(this);
    }

    public int id() {
        return log.ledger().site();
    }

    public SiteLog log() {
        return log;
    }

    /** Takes a message from an agent, which may or may not be the owner. */
    public void onMessage(AgentLink link, FromSite message, boolean withStates) {
        if (message.hasAdopt()) {
            adopt(message.getAdopt());
        }
        for (Proposal write : message.getWritesList()) {
            if (putOff.isEmpty() && (write.getRecord().size() < LARGE_BYTES || lead.awaits(write))) {
                apply(write);
            } else {
                putOff.add(write);
            }
        }
        if (log.isOwner(message.getClockId())) {
            session.onMessage(link, message, withStates);
            declarations.settle(log, session.contact, host);
            if (message.getStandIn()) {
                standIn();
            }
        } else {
            claims.onStranger(link, message, session.silentMs());
        }
    }

    public SiteLead lead() {
        return lead;
    }

    /** Whether this replica is to plan now, as the site's planner or in its place. */
    public boolean isOursToPlan() {
        return claims.hasWork() || (!session.stale && (isPlanner() || host.nowMs() < standInUntilMs));
    }

    boolean isPlanner() {
        return session.planner == host.node().id();
    }

    public boolean isBackup() {
        return session.backup == host.node().id();
    }

    public boolean isPlannerQuiet() {
        return host.node().isQuiet().test(session.planner);
    }

    /** For a short while, this replica plans the site's cuts and requests too. */
    public void standIn() {
        standInUntilMs = host.nowMs() + STAND_IN_MS;
    }

    public boolean hasPutOff() {
        return !putOff.isEmpty();
    }

    public void applyPutOff() {
        while (!putOff.isEmpty()) {
            apply(putOff.remove());
        }
    }

    public void onDeclaration(int caller, long call, Declare.Item item) {
        declarations.hold(caller, call, item, host.nowMs());
        declarations.settle(log, session.contact, host);
    }

    private void adopt(SiteSnapshot snapshot) {
        applyPutOff();
        if (snapshot.getVersion() > ledger().version()) {
            boolean sameOwner = log.isOwner(snapshot.getOwner().getClockId());
            log.adopt(snapshot);
            lead.onOvertaken();
            host.node().counters().count(Counter.SITES_ADOPTED);
            if (!sameOwner) {
                changeOwner();
            }
            session.requests.settleThrough(ledger().throughSeq());
        }
    }

    private void apply(Proposal write) {
        if (write.getVersion() <= ledger().version()) {
            return;
        }
        SiteRecord record = lead.onWritten(write);
        try {
            record = record != null ? record : SiteRecord.parseFrom(write.getRecord());
            log.apply(record);
        } catch (InvalidProtocolBufferException | RejectedRecordException e) {
            LOG.error("Site {} wrote a record that cannot be applied: {}", id(), e.getMessage());
            host.node().counters().count(Counter.RECORDS_REJECTED);
            lead.startAfresh();
            return;
        }
        count(record);
        if (record.hasOwner()) {
            changeOwner();
        }
        session.requests.settleThrough(ledger().throughSeq());
        if (record.hasBudget()) {
            series.sample(record.getWallMs(), ledger(), session.contact.sentKbps());
            declarations.settle(log, session.contact, host);
        }
    }

    /** Called several times a second. */
    public void tick() {
        declarations.settle(log, session.contact, host);
        lead.tick();
        if (host.nowMs() >= nextSampleMs) {
            nextSampleMs += ((host.nowMs() - nextSampleMs) / LoadSeries.PERIOD_MS + 1) * LoadSeries.PERIOD_MS;
            long sentKbps = isConnected() ? session.contact.sentKbps() : 0;
            series.sample(host.node().wallMs().getAsLong(), ledger(), sentKbps);
        }
    }

    public int waitingRequests() {
        return session.requests.size();
    }

    public boolean isConnected() {
        return session.contact.isConnected(host.nowMs());
    }

    @Override
    public Ledger ledger() {
        return log.ledger();
    }

    @Override
    public Measurements measurements() {
        return session.measurements;
    }

    @Override
    public long siteNowMs() {
        return session.contact.siteNowMs(host.nowMs());
    }

    @Override
    public Contact contact() {
        SiteContact contact = session.contact;
        return new Contact(
                isConnected(),
                contact.silentMs(host.nowMs()),
                contact.installedVersion(),
                log.isOwned() && contact.installedVersion() < log.budgetVersion(),
                contact.forwarderDown(),
                contact.sentBytes(),
                contact.sentKbps());
    }

    @Override
    public List<ViewerEvent> story(long viewer) {
        return log.story(viewer);
    }

    @Override
    public List<LoadSample> series() {
        return series.samples();
    }

    private void changeOwner() {
        session = new OwnerSession(log, host);
        Claims.Claim granted = claims.onOwnerChanged();
        if (granted != null) {
            session.onMessage(granted.origin(), granted.message(), true);
        }
    }

    private void count(SiteRecord record) {
        host.node().counters().count(Counter.RECORDS_APPLIED);
        host.node().counters().add(Counter.CHANGES_APPLIED, record.getChangesCount());
        if (record.getRefusalsCount() > 0) {
            host.node().counters().add(Counter.REFUSALS_APPLIED, record.getRefusalsCount());
        }
    }
}
