package tv.tiercast.controller.site;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.wire.SiteStep;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.MonitorReadings;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.core.plan.SitePlanner;
import tv.tiercast.core.plan.Work;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.MonitorReading;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.Mend;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.replication.Replica;

/** The leader's part for one site, for one term: says how soon it needs a record, and makes that record. */
public final class SiteLead {
    private static final Logger LOG = LoggerFactory.getLogger(SiteLead.class);

    private static final int REQUESTS_PER_ENTRY = 512;
    private static final int REQUESTS_WITH_A_CUT = 16;
    private static final int MAX_ADOPTED_BYTES = Replica.MAX_ENTRY_BYTES * 7 / 8;
    private static final long RETRY_AFTER_FAILURE_MS = 250;

    // A record is planned on top of one in flight only when waiting would cost more than copying the ledger. Requests
    // wait longer than cuts, since they are cheaper in batches.
    private static final long CUTS_GO_AHEAD_MS = 8;
    private static final long REQUESTS_GO_AHEAD_MS = 50;
    /** Each wait is that much longer for every so many viewers, as a large site's own plans slow its commits. */
    private static final int VIEWERS_PER_WAIT = 5_000;

    private static final int MAX_IN_FLIGHT_FOR_REQUESTS = 8;
    private static final int MAX_IN_FLIGHT = 12;

    private final ReplicatedSite site;
    private final RecordsInFlight inFlight;
    private final SiteHost host;
    private final long leadsSinceMs;
    /** On all its records; see {@link Lineage}. */
    private final long stamp;

    private final Measurements unmeasured = new Measurements();
    private SitePlanner planner = new SitePlanner();
    /** The last entry left requests waiting, and the next need not wait for its commit. */
    private boolean behind;

    private long retryAtMs = Long.MIN_VALUE;
    private @Nullable KnownTerms known;

    private record KnownTerms(long version, long configVersion, SiteTerms terms) {}

    public SiteLead(ReplicatedSite site) {
        this.site = site;
        this.host = site.host;
        this.leadsSinceMs = host.nowMs();
        this.stamp = host.node().wallMs().getAsLong();
        this.inFlight = new RecordsInFlight(site.log);
    }

    /**
     * Takes constant time.
     *
     * @param wallMs a time of day that has surely come
     * @param commitMs how long a record may take to commit
     */
    public WorkUrgency urgency(long wallMs, long commitMs) {
        if (host.nowMs() < retryAtMs || inFlight.endsSession() || !hasRoom(MAX_IN_FLIGHT, CUTS_GO_AHEAD_MS, commitMs)) {
            return WorkUrgency.NONE;
        }
        if (site.adoption.hasOffer() || site.claims.hasWork()) {
            return WorkUrgency.BUDGET;
        }
        Budget budget = inFlight.budget();
        if (site.isUnreported()) {
            return site.declarations.addTo(budget).equals(budget) ? WorkUrgency.NONE : WorkUrgency.BUDGET;
        }
        // A record would take a version that the site already has for another. Only its ledger, or a new owner, can
        // help.
        if (site.adoption.isSiteAhead()) {
            return WorkUrgency.NONE;
        }
        OptionalLong capacity = site.session.contact.capacityKbps();
        if (openMend() != null
                || !site.declarations.addTo(budget).equals(budget)
                || (capacity != null && capacity.orElse(Long.MAX_VALUE) < Budgets.effectiveKbps(budget))) {
            return WorkUrgency.BUDGET;
        }
        if (site.session.requests.hasAfter(inFlight.throughSeq())
                && hasRoom(MAX_IN_FLIGHT_FOR_REQUESTS, behind ? 0 : REQUESTS_GO_AHEAD_MS, commitMs)) {
            return WorkUrgency.REQUESTS;
        }
        if (inFlight.entries() > 0) {
            return WorkUrgency.NONE;
        }
        Ledger ledger = site.ledger();
        ClusterView fleet = host.node().fleet();
        noteClockSteps();
        // A cut-off site keeps its assignments, and so does one planned under settings that have not come here yet.
        // Under a fallback, a record would only be held back.
        boolean due = site.isConnected()
                && site.session.contact.fallback() == null
                && fleet.lineup().version() >= ledger.configVersion()
                && planner.dueAtMs(ledger, fleet.lineup(), measurements(commitMs)) <= site.siteNowMs();
        return due || !wantedBudget(fleet, wallMs).equals(ledger.budget()) ? WorkUrgency.UPKEEP : WorkUrgency.NONE;
    }

    /**
     * Makes the site's steps for the next entry, which the caller must propose; none if there is nothing to say after
     * all. While the budget binds each request takes a record, and the next is planned on top of it at once.
     *
     * @param entry takes each step, and says whether there is room and time for more
     */
    public void planEntry(WorkUrgency urgency, long wallMs, long commitMs, Predicate<LogStep> entry) {
        long firstSeq = inFlight.throughSeq();
        List<SiteRequest> requests = site.session.requests.after(
                firstSeq, urgency == WorkUrgency.BUDGET ? REQUESTS_WITH_A_CUT : REQUESTS_PER_ENTRY);
        requests.replaceAll(request -> usable(request, commitMs));
        int steps = 0;
        int settled = 0;
        boolean more = true;
        while (more) {
            LogStep refusals = urgency == WorkUrgency.REQUESTS ? refuseOverdue() : null;
            LogStep step = refusals != null
                    ? refusals
                    : nextStep(requests.subList(settled, requests.size()), wallMs, commitMs);
            if (step == null) {
                break;
            }
            boolean skipped = step.record().getVersion() <= skipsThrough();
            steps++;
            settled = (int)
                    Math.min(requests.size(), Math.max(settled, step.record().getThroughSeq() - firstSeq));
            // An empty record costs next to nothing, and the answer behind it would otherwise wait for its commit.
            // So do refusals, and under a steady overload they would otherwise take every turn.
            more = (entry.test(step) || skipped || refusals != null)
                    && (settled < requests.size() || openMend() != null)
                    && steps < REQUESTS_PER_ENTRY
                    && !inFlight.endsSession();
        }
        behind = steps > 0 && settled < requests.size();
        inFlight.endEntry(steps);
    }

    private @Nullable LogStep nextStep(List<SiteRequest> requests, long wallMs, long commitMs) {
        noteClockSteps();
        try {
            FromSite offer = site.adoption.takeOffer();
            if (offer != null) {
                SiteSnapshot own = offer.getAdopt();
                LogStep step = site.adoption.isPartOfOurs(own) ? step(emptyRecord()) : adopt(own, wallMs);
                return launch(asReport(step, offer.getAdoptRestsOnDisk()));
            }
            Owner owner = site.claims.nextOwner();
            if (owner != null) {
                // An unreported site is granted only if it has no table at all.
                return launch(asReport(step(emptyRecord().setOwner(owner)), true));
            }
            SiteRecord.Builder record = site.isUnreported() ? planDeclarations() : plan(requests, wallMs, commitMs);
            return record == null ? null : launch(step(record));
        } catch (RuntimeException e) {
            // Stopping would only hand the same site, and the same failure, to the next controller.
            LOG.error("Site {} could not be planned", site.id(), e);
            host.node().counters().count(Counter.PLANNER_FAILURES);
            startAfresh();
            return null;
        }
    }

    /** Refuses, unplanned, the next requests in line that have waited too long; null if the first has not. */
    private @Nullable LogStep refuseOverdue() {
        List<SiteRequest> overdue =
                site.session.requests.overdueAfter(inFlight.throughSeq(), leadsSinceMs, host.nowMs());
        if (overdue.isEmpty()) {
            return null;
        }
        SiteRecord.Builder record = emptyRecord();
        for (SiteRequest request : overdue) {
            record.setThroughSeq(request.getSeq())
                    .addRefusals(Refusal.newBuilder()
                            .setViewer(request.getViewer())
                            .setRequestKey(request.getRequestKey())
                            .setChannel(request.getChannel())
                            .setReason(Reason.OVERLOAD));
        }
        host.node().counters().add(Counter.OVERLOAD_REFUSALS, overdue.size());
        return launch(step(record));
    }

    /** The oldest entry in flight has been applied. */
    public void onApplied() {
        inFlight.onApplied();
    }

    /** Forgets the planner's state after a record that it got wrong, and waits a little. */
    public void startAfresh() {
        planner = new SitePlanner();
        site.session.dropMend();
        retryAtMs = host.nowMs() + RETRY_AFTER_FAILURE_MS;
    }

    private boolean hasRoom(int mostInFlight, long goAheadMs, long commitMs) {
        boolean mayGoAhead = commitMs >= goAheadMs * (1 + site.ledger().size() / VIEWERS_PER_WAIT);
        return inFlight.entries() < (mayGoAhead ? mostInFlight : 1);
    }

    private @Nullable LogStep launch(@Nullable LogStep step) {
        if (step != null) {
            inFlight.add(step);
        }
        return step;
    }

    private @Nullable Mend openMend() {
        Mend mend = site.session.openMend();
        return mend == null || inFlight.answersMend(mend.getId()) ? null : mend;
    }

    /** The last version whose number a fallback may have used; 0 if no question is open. */
    private long skipsThrough() {
        Mend question = openMend();
        return question == null
                ? 0
                : Math.min(question.getAboveVersion(), question.getHeldThrough() + FallbackOverlay.MAX_RECORDS);
    }

    /** None if a record that rested on them would be stale on arrival, as it always would at a cut-off site. */
    private Measurements measurements(long commitMs) {
        Measurements measurements = site.measurements();
        return site.isConnected()
                        && Measurements.isUsable(measurements.oldestMs(), site.session.latestSiteMs() + commitMs)
                ? measurements
                : unmeasured;
    }

    /** The same for the link state that a request carries. */
    private SiteRequest usable(SiteRequest request, long commitMs) {
        return request.getLink() == LinkState.NONE
                        || Measurements.isUsable(
                                request.getOldestMeasurementMs(), site.session.latestSiteMs() + commitMs)
                ? request
                : request.toBuilder().clearLink().build();
    }

    private SiteRecord.@Nullable Builder plan(List<SiteRequest> requests, long wallMs, long commitMs) {
        ClusterView fleet = host.node().fleet();
        Budget budget = wantedBudget(fleet, wallMs);
        Mend question = openMend();
        if (question == null) {
            return plan(inFlight.ledger(), fleet.lineup(), new Work(requests, ifNew(budget), null), commitMs);
        }
        if (inFlight.version() < skipsThrough()) {
            return emptyRecord();
        }
        host.node().counters().add(Counter.FALLBACKS_TAKEN_IN, question.getFallen() ? 1 : 0);
        host.node().counters().count(Counter.MENDS_PLANNED);
        MendAnswer answer = new MendAnswer(question, site, inFlight, fleet.lineup(), budget);
        SiteRecord.Builder record = plan(
                answer.ledger(),
                fleet.lineup(),
                new Work(requests, ifNew(answer.budget()), answer.forPlanner()),
                commitMs);
        if (record != null) {
            answer.complete(record);
        }
        return record;
    }

    private @Nullable Budget ifNew(Budget budget) {
        return budget.equals(inFlight.budget()) ? null : budget;
    }

    /** @param lineup of the very settings that the work's budget was made for */
    private SiteRecord.@Nullable Builder plan(Ledger ledger, Lineup lineup, Work work, long commitMs) {
        long siteNowMs = site.session.contact.isHeard() ? site.siteNowMs() : SitePlanner.NO_SITE_TIME;
        return planner.plan(ledger, lineup, measurements(commitMs), work, siteNowMs);
    }

    private long unreportedIn(ClusterView fleet) {
        return site.isUnreported() ? fleet.settings().getGeneration() : 0;
    }

    private void noteClockSteps() {
        planner.noteClockSteps(site.session.contact.firstDelayMs(), site.session.contact.setBackMs());
    }

    private Budget wantedBudget(ClusterView fleet, long wallMs) {
        Ledger ledger = site.ledger();
        SiteTerms terms = terms(fleet);
        Budget budget = inFlight.budget();
        if (ledger.configVersion() == 0) {
            budget = AdoptedBudget.of(budget, fleet.restoredDeclarations(site.id()));
        }
        if (fleet.lineup().version() >= ledger.configVersion()) {
            budget = withRealAddresses(terms.applyTo(budget), fleet.lineup());
            if (site.isConnected()) {
                budget = TierFacts.applyTo(
                        budget,
                        site.session.contact.tiers(),
                        fleet.lineup(),
                        host.node().clock().likeliestMs());
            }
        }
        budget = withSitesReading(site.claims.withLostStandby(budget));
        budget = Budgets.expire(
                AdoptedBudget.marked(budget, site.declarations.addTo(budget), unreportedIn(fleet)), wallMs);
        // Only readings need the share, so it starts no record at a site that has none.
        if (fleet.lineup().version() >= ledger.configVersion()
                && (Budgets.hasReading(budget) || !budget.equals(inFlight.budget()))) {
            // A site that knows its link applies the share itself, and would take a lower figure for a cut that is
            // over.
            budget = withSitesReading(Budgets.withTvShare(budget, terms.tvShare()));
        }
        // Settings that trail the ledger's may name the wrong uplink, but a new declaration must not go without one.
        boolean mayCap = fleet.lineup().version() >= ledger.configVersion() || !budget.equals(ledger.budget());
        return mayCap ? Budgets.withUplink(budget, terms.uplinkKbps()) : budget;
    }

    private SiteTerms terms(ClusterView fleet) {
        long configVersion = fleet.lineup().version();
        if (known == null || known.version() != inFlight.version() || known.configVersion() != configVersion) {
            known = new KnownTerms(
                    inFlight.version(), configVersion, SiteTerms.of(inFlight.ledger(), fleet.wantedAt(site.id())));
        }
        return known.terms();
    }

    /** Until the site has said what its forwarder does, as after a restart, the ledger's word stands. */
    private Budget withRealAddresses(Budget budget, Lineup lineup) {
        boolean only = lineup.hasInventedAddresses() && site.steersVideo().orElse(budget.getRealAddressesOnly());
        return only == budget.getRealAddressesOnly()
                ? budget
                : budget.toBuilder().setRealAddressesOnly(only).build();
    }

    private Budget withSitesReading(Budget budget) {
        OptionalLong capacity = site.session.contact.capacityKbps();
        if (capacity == null) {
            return budget;
        }
        Budget read = Budgets.withLinkShare(Budgets.withLink(budget, capacity), site.session.contact.linkShare());
        List<MonitorReading> higher = site.session.contact.higherReadings();
        read = higher == null ? read : MonitorReadings.withHigher(read, higher);
        return Budgets.withLinkMonitor(read, site.session.contact.linkMonitor());
    }

    /** For a site that has not reported. What is declared for it waits in our ledger, and is then added to its own. */
    private SiteRecord.@Nullable Builder planDeclarations() {
        ClusterView fleet = host.node().fleet();
        Budget budget = wantedBudget(fleet, 0);
        return budget.equals(inFlight.budget())
                ? null
                : planner.plan(
                        inFlight.ledger(), fleet.lineup(), unmeasured, Work.of(budget), SitePlanner.NO_SITE_TIME);
    }

    /** Takes the site's ledger in place of ours, keeping the declarations that it has not heard of. */
    private @Nullable LogStep adopt(SiteSnapshot snapshot, long wallMs) {
        ClusterView fleet = host.node().fleet();
        Ledger adopted = Ledger.fromSnapshot(snapshot);
        Budget budget =
                AdoptedBudget.of(adopted.budget(), wantedBudget(fleet, 0).getDeclarationsList(), unreportedIn(fleet));
        SiteTerms terms = SiteTerms.of(adopted, fleet.wantedAt(site.id()));
        budget = terms.applyTo(Budgets.expire(budget, wallMs));
        budget = Budgets.withUplink(budget, terms.uplinkKbps());
        planner = new SitePlanner();
        known = null;
        noteClockSteps();
        SiteRecord.Builder record =
                planner.plan(adopted, fleet.lineup(), unmeasured, Work.of(budget), SitePlanner.NO_SITE_TIME);
        if (record == null) {
            return null;
        }
        LogStep step = stamped(record.setConfigVersion(fleet.lineup().version()), adopted.stamp());
        SiteStep whole = step.encoded().toBuilder().setAdopted(snapshot).build();
        if (adopted.size() > SitePlanner.MAX_VIEWERS || whole.getSerializedSize() > MAX_ADOPTED_BYTES) {
            throw new IllegalArgumentException("the ledger that its agent offers is too large to adopt");
        }
        if (!site.isUnreported()) {
            host.siteLog().warn(site.id(), "it holds records that the controllers have lost; adopting its own ledger");
        }
        host.node().counters().count(Counter.SITES_ADOPTED);
        return new LogStep(whole, step.record());
    }

    /**
     * With this step the site's state is known, if it was not.
     *
     * @param leaps viewers may have heard numbers that no disk remembers, and would ignore any lower ones
     */
    private @Nullable LogStep asReport(@Nullable LogStep step, boolean leaps) {
        if (step == null || !site.isUnreported()) {
            return step;
        }
        long generation = host.node().fleet().originOf(site.id()).getAwaitedIn();
        SiteStep.Builder report = step.encoded().toBuilder().setGeneration(generation);
        SiteRecord record = step.record();
        if (leaps && record.getVersion() <= generation) {
            SiteSnapshot before = report.hasAdopted()
                    ? report.getAdopted()
                    : inFlight.ledger().snapshot();
            record = record.toBuilder().setVersion(generation + 1).build();
            report.setLeaptFrom(before.getVersion())
                    .setAdopted(before.toBuilder().setVersion(generation))
                    .setRecord(record.toByteString());
        }
        return new LogStep(report.build(), record);
    }

    private SiteRecord.Builder emptyRecord() {
        return SiteRecord.newBuilder().setSite(site.id()).setVersion(inFlight.version() + 1);
    }

    private LogStep step(SiteRecord.Builder record) {
        long installedVersion = site.session.contact.installedVersion();
        if (installedVersion >= site.session.firstVersion && installedVersion < record.getVersion()) {
            record.setInstalledVersion(Math.max(installedVersion, record.getInstalledVersion()));
        }
        return stamped(record, inFlight.stamp());
    }

    private LogStep stamped(SiteRecord.Builder record, long follows) {
        if (follows != stamp) {
            record.setFollows(follows);
        }
        return LogStep.of(record.setStamp(stamp)
                .setWallMs(host.node().clock().likeliestMs())
                .build());
    }
}
