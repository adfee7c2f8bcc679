package tv.tiercast.controller.site;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.LoadSample;
import tv.tiercast.controller.operator.StandingFallback;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.wire.Declare;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.AppliedBudget;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.KeyNote;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.vitals.NodeVitals;

/**
 * One site on one replica. Leader and followers keep the same things, the work that waits included, so
 * that any of them can take over at once. Only the leader makes records: see {@link SiteLead}.
 */
public final class ReplicatedSite implements HostedSite {
    final SiteLog log;
    final SiteHost host;
    final HeldDeclarations declarations = new HeldDeclarations(this::settleDeclarations);
    final LedgerAdoption adoption;
    final OwnershipClaims claims;
    /** Replaced when the site's own ledger is adopted. */
    InstalledVersions installedVersions = new InstalledVersions();

    /** Replaced when the site gets a new owner. */
    OwnerSession session;

    private final HeldDeclarations.Standing declaring = new PlannedStanding(this);
    private final LoadSeries series = new LoadSeries();
    private final SiteReports reports = new SiteReports();
    private final KeyNotes keyNotes = new KeyNotes();
    private DeliveryTimes deliveries = new DeliveryTimes();
    private UnappliedMoves unapplied = new UnappliedMoves();

    private long sampledBudgetVersion;
    /** The last budget that an owner was heard to have installed. A later one may be pending. */
    private @Nullable AppliedBudget appliedBudget;

    public ReplicatedSite(SiteLog log, SiteHost host) {
        this.log = log;
        this.host = host;
        this.adoption = new LedgerAdoption(log, host);
        this.claims = new OwnershipClaims(log, host, adoption);
        this.session = new OwnerSession(log, host);
    }

    @Override
    public int id() {
        return log.ledger().site();
    }

    public SiteLog log() {
        return log;
    }

    @Override
    public void onMessage(MessageOrigin origin, FromSite message, boolean withStates) {
        adoption.onMessage(origin, message, isConnected());
        if (log.isOwner(message.getClockId())) {
            // Its versions would mean other records here.
            if (isUnreported() || log.lineage.isLeftBy(message.getHaveVersion(), message.getStamp(), ledger())) {
                return;
            }
            claims.onOwner(message);
            session.onMessage(origin, message, withStates);
            relayKeyNotes(message);
            reports.onMessage(message, wallMs(), host.node().chronicler());
            deliveries.onInstalled(session.contact.installedVersion(), this::wallMs);
            noteAppliedBudget();
            if (sampledBudgetVersion != log.budgetVersion() && hasAppliedBudget()) {
                sample();
            }
            settleDeclarations();
        } else {
            boolean ownerHasForwarder = session.contact.isHeard() && !session.contact.forwarderDown();
            noteAppliedBudget();
            claims.onStranger(origin, message, session.silentMs(), ownerHasForwarder, appliedBudget);
        }
    }

    @Override
    public void onPassBack(ToSite message) {
        session.feed.send(message);
    }

    @Override
    public void onDeclaration(int caller, long call, Declare.Item item) {
        declarations.hold(caller, call, item, host);
        Declaration declaration = item.getDeclaration().getDeclaration();
        // Without a quorum the cut may never be committed, and the site would have fallen back for nothing.
        if (isConnected()
                && host.hasQuorum()
                && Budgets.effectiveKbps(Budgets.take(ledger().budget(), declaration)) < ledger().loadKbps()
                && declarations.wouldStand(declaration, ledger().budget())) {
            ToSite.Builder cut = ToSite.newBuilder().setSite(id()).addPassedOn(declaration);
            session.feed.send(cut.build());
            claims.tellStandbys(cut);
        }
        settleDeclarations();
    }

    /** Throws what {@link Ledger#apply} throws, with no effect. */
    public void apply(long index, LogStep step) {
        OptionalLong capacityBefore = log.capacityKbps();
        keepIfItMayPend(step.record());
        installedVersions.note(step.record(), ledger());
        if (!log.apply(index, step)) {
            return;
        }
        SiteRecord record = step.record();
        host.node().counters().countApplied(record);
        chronicle(step);
        noteDelivery(record);
        if (step.endsSession()) {
            changeOwner();
        } else if (log.lineage.isLeftBy(session.contact.haveVersion(), session.contact.stamp(), ledger())) {
            session = new OwnerSession(log, host); // what the owner has said is of another history
        }
        if (step.encoded().hasAdopted()) {
            declarations.onAdopted();
            installedVersions = new InstalledVersions();
            appliedBudget = null;
            unapplied = new UnappliedMoves();
            deliveries = new DeliveryTimes();
        }
        session.requests.settleThrough(ledger().throughSeq());
        if (record.hasBudget()) {
            OptionalLong capacity = log.capacityKbps();
            if (!host.isLeading() && !capacity.equals(capacityBefore)) {
                session.contact.onCapacityCommitted(capacity, record.getVersion());
            }
            settleDeclarations();
        }
        // Followers send budgets too, in case the leader is gone or cannot reach the site.
        if (record.hasBudget() || session.feed.isSource()) {
            session.feed.push();
        }
    }

    @Override
    public void tick() {
        unapplied.onInstalled(session.contact.installedVersion());
        settleDeclarations();
        push();
        if (series.isDue(id(), host.nowMs())) {
            sample();
            log.declared.forgetCopied(host.node().fleet().settings().getAuditCopiedWallMs());
        }
    }

    /** Sends the owner what it lacks, if it looks to this replica for that. */
    @Override
    public void push() {
        if (session.feed.isSource()) {
            session.feed.push();
        }
    }

    /** Whether the site carries more than a declaration or a link reading that is not in its ledger yet allows. */
    @Override
    public boolean awaitsCut() {
        Budget declared = declarations.addTo(ledger().budget());
        OptionalLong capacity = session.contact.capacityKbps();
        long loadKbps = ledger().loadKbps();
        return (capacity != null && capacity.orElse(Long.MAX_VALUE) < loadKbps)
                || Budgets.effectiveKbps(declared) < loadKbps;
    }

    /** Whether a follower has lately passed on a message from the site. */
    public boolean isRelayed() {
        return session.feed.isRelayed();
    }

    @Override
    public int waitingRequests() {
        return session.requests.size();
    }

    @Override
    public boolean isConnected() {
        return session.contact.isConnected(host.nowMs());
    }

    @Override
    public Ledger ledger() {
        return log.ledger();
    }

    @Override
    public Ledger appliedLedger() {
        unapplied.onInstalled(session.contact.installedVersion());
        Ledger held = unapplied.held(host.nowMs() - (isConnected() ? HeldDeclarations.CONFIRM_MS : 0));
        return held == null ? ledger() : held;
    }

    @Override
    public @Nullable StandingFallback fallback() {
        return SiteReports.standing(session.contact.fallback(), siteNowMs());
    }

    @Override
    public boolean isUnreported() {
        return log.isUnreported(host.node().fleet());
    }

    @Override
    public Optional<Boolean> steersVideo() {
        return reports.steersVideo();
    }

    @Override
    public boolean isUntold(long viewer) {
        return isConnected() && reports.isUntold(viewer);
    }

    @Override
    public long keysVersion() {
        return isUnreported()
                ? 0
                : reports.keysVersion(owner(), host.node().fleet().keysVersion(id()));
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
    public long wallMs() {
        return host.node().clock().likeliestMs();
    }

    @Override
    public Contact contact() {
        SiteContact contact = session.contact;
        return new Contact(
                isConnected(),
                contact.silentMs(host.nowMs()),
                contact.installedVersion(),
                log.isOwned() && contact.savedVersion() < log.figureVersion(),
                contact.forwarderDown(),
                contact.sentBytes(),
                contact.sentKbps());
    }

    @Override
    public List<ViewerEvent> story(long viewer) {
        return reports.story(viewer, deliveries.asDelivered(log.story(viewer)));
    }

    @Override
    public Collection<Declaration> declared() {
        return log.declared.all();
    }

    @Override
    public List<NodeVitals> vitals() {
        return isConnected() ? reports.vitals() : List.of();
    }

    @Override
    public List<LoadSample> series() {
        return series.samples();
    }

    private void settleDeclarations() {
        declarations.settle(declaring, host);
    }

    private boolean hasAppliedBudget() {
        return session.contact.isHeard() && session.contact.installedVersion() >= log.budgetVersion();
    }

    private void noteAppliedBudget() {
        if (hasAppliedBudget() && (appliedBudget == null || appliedBudget.getVersion() != log.budgetVersion())) {
            appliedBudget = AppliedBudget.newBuilder()
                    .setVersion(log.budgetVersion())
                    .setKbps(ledger().budgetKbps())
                    .build();
        }
    }

    private void sample() {
        long wallMs = host.node().wallMs().getAsLong();
        long sentKbps = isConnected() ? session.contact.sentKbps() : 0;
        StandingFallback fallback = fallback();
        if (fallback != null) {
            series.sample(wallMs, fallback, ledger().size(), sentKbps);
        } else if (hasAppliedBudget()) {
            sampledBudgetVersion = log.budgetVersion();
            series.sample(wallMs, ledger(), sentKbps);
        } else if (session.contact.isHeard()) {
            series.repeat(wallMs, sentKbps);
        }
    }

    private void noteDelivery(SiteRecord record) {
        if (record.getChangesCount() == 0 || !session.contact.isHeard()) {
            return;
        }
        StandingFallback fallback = record.getMendId() == 0 ? null : fallback();
        if (fallback != null) {
            deliveries.onFallbackTaken(record.getVersion(), wallMs() - fallback.getLastedMs());
        } else if (host.isLeading() && (!isConnected() || session.contact.forwarderDown())) {
            deliveries.onHeldUp(record.getVersion());
        }
    }

    private void keepIfItMayPend(SiteRecord record) {
        long installed = session.contact.installedVersion();
        boolean isHeldUp = installed < log.budgetVersion() || !isConnected() || session.contact.forwarderDown();
        if (record.getChangesCount() > 0 && installed > 0 && (record.hasBudget() || isHeldUp)) {
            unapplied.onInstalled(installed);
            unapplied.keep(ledger(), host.nowMs());
        }
    }

    private void changeOwner() {
        installedVersions.onOwnerReplaced(session.contact.installedVersion(), session.firstVersion);
        session = new OwnerSession(log, host);
        OwnershipClaims.Claim granted = claims.onOwnerChanged();
        if (granted != null) {
            session.onMessage(granted.origin(), granted.message(), true);
            relayKeyNotes(granted.message());
        }
    }

    private void relayKeyNotes(FromSite fromOwner) {
        long epoch = ledger().owner().getEpoch();
        if (fromOwner.hasKeyNote()) {
            keyNotes.take(fromOwner.getKeyNote(), epoch);
        }
        KeyNote inherited = fromOwner.hasAttach() ? keyNotes.before(epoch) : null;
        if (inherited != null) {
            session.feed.send(
                    ToSite.newBuilder().setSite(id()).setKeyNote(inherited).build());
        }
    }

    private void chronicle(LogStep step) {
        SiteRecord record = step.record();
        if (step.encoded().hasAdopted()) {
            host.node().chronicler().onOpening(step.encoded().getAdopted(), record.getWallMs());
        }
        boolean pending = session.contact.isHeard() && (!isConnected() || session.contact.forwarderDown());
        host.node().chronicler().onRecord(record, record.getWallMs(), pending);
    }
}
