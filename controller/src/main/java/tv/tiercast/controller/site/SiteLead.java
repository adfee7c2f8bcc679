package tv.tiercast.controller.site;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.link.AgentLink;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.node.Fleet;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.plan.SitePlanner;
import tv.tiercast.core.plan.Work;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.Mend;
import tv.tiercast.protocol.site.Proposal;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.ToSite;

/** One replica's planning for one site: says how soon it needs a record, and proposes that record to the site. */
public final class SiteLead {
    private static final Logger LOG = LoggerFactory.getLogger(SiteLead.class);
    private static final int REQUESTS_PER_RECORD = 512;
    private static final int REQUESTS_WITH_A_CUT = 16;
    private static final long RETRY_AFTER_FAILURE_MS = 250;

    /** A cut may go past this many open proposals. */
    private static final int MAX_OPEN = 4;

    /** A proposal that has not come back by then was lost with its link. */
    private static final long LOST_AFTER_MS = 1000;

    /** A replica that is not the planner keeps its memory of the site for this long after its last proposal. */
    private static final long FORGET_AFTER_MS = 1000;

    /** A new planner's first look at a whole site waits for up to twice this, behind what viewers are waiting for. */
    private static final long FIRST_UPKEEP_MS = 250;

    private final Site site;
    private final SiteHost host;
    private final Chain chain;
    private @Nullable SitePlanner planner;
    private long retryAtMs = Long.MIN_VALUE;
    private long proposedAtMs;

    SiteLead(Site site) {
        this.site = site;
        this.host = site.host;
        this.chain = new Chain(site.log);
    }

    /** Whether a declaration or the link's capacity calls for a record that is neither written nor proposed. */
    public boolean needsBudget() {
        Budget budget = chain.budget();
        OptionalLong capacity = site.session.contact.capacityKbps();
        long budgetKbps = chain.size() == 0 ? site.ledger().budgetKbps() : Budgets.effectiveKbps(budget);
        return !site.declarations.addTo(budget).equals(budget)
                || (capacity != null && capacity.orElse(Long.MAX_VALUE) < budgetKbps);
    }

    /** Takes constant time. {@code wallMs} is a time of day that has surely come. */
    public Urgency urgency(long wallMs) {
        if (host.nowMs() < retryAtMs || link() == null || chain.isClosed()) {
            return Urgency.NONE;
        }
        if (site.claims.hasWork() || site.session.openMend() != null) {
            return chain.size() == 0 ? Urgency.BUDGET : Urgency.NONE;
        }
        if (needsBudget()) {
            return Urgency.BUDGET;
        }
        if (site.session.requests.hasAfter(chain.throughSeq())) {
            return chain.size() < MAX_OPEN ? Urgency.REQUESTS : Urgency.NONE;
        }
        long upkeepFromMs = site.session.plannerSinceMs + FIRST_UPKEEP_MS + site.id() * 37L % FIRST_UPKEEP_MS;
        if (chain.size() > 0 || !site.isPlanner() || host.nowMs() < upkeepFromMs) {
            return Urgency.NONE;
        }
        Ledger ledger = site.ledger();
        Fleet fleet = host.node().fleet();
        boolean due = fleet.lineup().version() >= ledger.configVersion()
                && planner().dueAtMs(ledger, fleet.lineup(), site.measurements()) <= site.siteNowMs();
        return due || !wantedBudget(ledger, fleet, wallMs).equals(ledger.budget()) ? Urgency.UPKEEP : Urgency.NONE;
    }

    /** Plans the next record, and tells whether there was one to send. With {@code overloaded}, requests are refused. */
    public boolean propose(Urgency urgency, boolean overloaded, long wallMs) {
        AgentLink link = link();
        try {
            Ledger ledger = chain.ledger(host.nowMs());
            Owner owner = site.claims.nextOwner();
            SiteRecord.Builder record =
                    owner != null ? emptyRecord(ledger).setOwner(owner) : overloaded ? refuseRequests(ledger) : null;
            record = record != null ? record : plan(ledger, urgency, wallMs);
            if (record != null && link != null) {
                send(link, record.setWallMs(host.node().wallMs().getAsLong()).build());
                return true;
            }
        } catch (RuntimeException e) {
            // Stopping would only hand the same site, and the same failure, to the next controller.
            LOG.error("Site {} could not be planned", site.id(), e);
            host.node().counters().count(Counter.PLANNER_FAILURES);
            startAfresh();
        }
        return false;
    }

    boolean awaits(Proposal write) {
        return chain.startsWith(write);
    }

    /** The site has written its next record. Returns that record if it is our own. */
    @Nullable
    SiteRecord onWritten(Proposal write) {
        if (chain.startsWith(write)) {
            return chain.removeFirst();
        }
        onOvertaken();
        return null;
    }

    /** The site has gone on without our open proposals. */
    void onOvertaken() {
        if (chain.size() > 0) {
            host.node().counters().add(Counter.RECORDS_NOT_TAKEN, chain.size());
        }
        chain.clear();
        if (planner != null) {
            planner.forgetLastPlan();
        }
    }

    void tick() {
        chain.dropIdleCopy(host.nowMs());
        if (chain.size() > 0 && host.nowMs() - proposedAtMs > LOST_AFTER_MS) {
            onOvertaken();
        }
        if (!site.isPlanner() && host.nowMs() - proposedAtMs > FORGET_AFTER_MS) {
            planner = null;
        }
    }

    /** Forgets the planner's state after a record that it got wrong, and waits a little. */
    void startAfresh() {
        planner = null;
        chain.clear();
        site.session.dropMend();
        retryAtMs = host.nowMs() + RETRY_AFTER_FAILURE_MS;
    }

    private SitePlanner planner() {
        if (planner == null) {
            planner = new SitePlanner();
        }
        return planner;
    }

    /** Null for a site that is cut off: only the site can order a record. */
    private @Nullable AgentLink link() {
        AgentLink link = site.claims.claimant();
        link = link == null && site.isConnected() ? site.session.feed.link() : link;
        return link != null && link.isOpen() ? link : null;
    }

    private void send(AgentLink link, SiteRecord record) {
        Proposal proposal = Proposal.newBuilder()
                .setRecord(record.toByteString())
                .setVersion(record.getVersion())
                .setId(host.newProposalId())
                .setFollows(chain.lastId())
                .setClaims(record.hasOwner())
                .build();
        chain.add(new Step(proposal, record));
        proposedAtMs = host.nowMs();
        host.outbox().add(link, ToSite.newBuilder().setSite(site.id()).setProposal(proposal));
        host.node().counters().count(Counter.RECORDS_PLANNED);
        if (!site.isPlanner() && !record.hasOwner()) {
            host.node().counters().count(Counter.RECORDS_STOOD_IN);
        }
    }

    /** Refuses the waiting joins and channel changes, unplanned. Null if a departure is first in line. */
    private SiteRecord.@Nullable Builder refuseRequests(Ledger ledger) {
        SiteRecord.Builder record = emptyRecord(ledger);
        for (SiteRequest request : site.session.requests.after(ledger.throughSeq(), RequestQueue.MAX_REQUESTS)) {
            if (request.getChannel() == 0) {
                break;
            }
            record.setThroughSeq(request.getSeq())
                    .addRefusals(Refusal.newBuilder()
                            .setViewer(request.getViewer())
                            .setRequestKey(request.getRequestKey())
                            .setChannel(request.getChannel())
                            .setReason(Reason.OVERLOAD));
        }
        host.node().counters().add(Counter.OVERLOAD_REFUSALS, record.getRefusalsCount());
        return record.getRefusalsCount() == 0 ? null : record;
    }

    private SiteRecord.@Nullable Builder plan(Ledger ledger, Urgency urgency, long wallMs) {
        Fleet fleet = host.node().fleet();
        Budget budget = wantedBudget(ledger, fleet, wallMs);
        Mend mend = site.session.openMend();
        if (mend != null) {
            host.node().counters().count(Counter.MENDS_PLANNED);
        }
        List<SiteRequest> requests = site.session.requests.after(
                ledger.throughSeq(), urgency == Urgency.BUDGET ? REQUESTS_WITH_A_CUT : REQUESTS_PER_RECORD);
        Work work = new Work(requests, budget.equals(ledger.budget()) ? null : budget, mend);
        return planner().plan(ledger, fleet.lineup(), site.measurements(), work, site.siteNowMs());
    }

    private Budget wantedBudget(Ledger ledger, Fleet fleet, long wallMs) {
        Budget budget = ledger.budget();
        if (ledger.configVersion() == 0) {
            budget = declareAll(budget, fleet.restoredDeclarations(site.id()));
        }
        if (fleet.lineup().version() >= ledger.configVersion()) {
            budget = Budgets.withBase(budget, fleet.baseKbps(site.id()));
        }
        OptionalLong capacity = site.session.contact.capacityKbps();
        if (capacity != null) {
            budget = Budgets.withLink(budget, capacity);
        }
        return Budgets.expire(site.declarations.addTo(budget), wallMs);
    }

    private static Budget declareAll(Budget budget, List<Declaration> declarations) {
        Budget next = budget;
        for (Declaration declaration : declarations) {
            next = HeldDeclarations.declareIfRoom(next, declaration);
        }
        return next;
    }

    private static SiteRecord.Builder emptyRecord(Ledger ledger) {
        return SiteRecord.newBuilder().setSite(ledger.site()).setVersion(ledger.version() + 1);
    }
}
