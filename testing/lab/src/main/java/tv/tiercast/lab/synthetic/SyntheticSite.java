package tv.tiercast.lab.synthetic;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.chain.SiteSteward;
import tv.tiercast.core.chain.StoredStep;
import tv.tiercast.core.fit.Shortage;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.EarlierCatalog;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.SiteHello;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.SiteSummary;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Release;

/** The real owner of one site's chain, with its planner, but with no viewers' sessions or forwarder behind it. */
final class SyntheticSite implements SyntheticWorld {
    private static final int MOST_UNPLANNED = 128;
    private static final int JOIN_WINDOW = 256;
    private static final int BEATS_PER_HELLO = 60;
    private static final int BEATS_PER_VITALS = 4;
    private static final long UNTIMED = Long.MIN_VALUE;

    final int id;
    final SyntheticAudience audience;
    private final SyntheticLane lane;
    private final SiteSteward steward;
    private final InstantForwarder forwarder = new InstantForwarder();
    private final TimedRequests requests = new TimedRequests();
    private final TimedStores stores = new TimedStores();
    private SiteTerms.@Nullable Wanted settings;
    private long clockId;
    private long keysVersion;
    private long wakeMs = Long.MAX_VALUE;
    private int beats;
    private int asked;
    private int joined;
    private OptionalLong capacityKbps = OptionalLong.empty();
    private long cutKbps = -1;
    private long cutNanos;

    SyntheticSite(int id, SyntheticAudience audience, SyntheticLane lane) {
        this.id = id;
        this.audience = audience;
        this.lane = lane;
        this.beats = id;
        this.steward = new SiteSteward(id, this);
        steward.onForwarderLink(true);
    }

    boolean hasJoined() {
        return isOpen() && joined == audience.size();
    }

    int unanswered() {
        return requests.size();
    }

    int unstored() {
        return stores.size();
    }

    boolean awaitsFit() {
        return cutKbps >= 0;
    }

    /** Called twice a second. */
    void beat() {
        if (++beats % BEATS_PER_HELLO == 0) {
            lane.sayHello(this);
        }
        if (isOpen()) {
            audience.survey(clockId, steward.tableVersion(), nowMs());
        }
        advance();
        sendSummary();
    }

    FromSite hello() {
        return withKept(header()).setHello(SiteHello.getDefaultInstance()).build();
    }

    FromSite standbysHello() {
        return hello().toBuilder().clearClockId().build();
    }

    void onNewLeader() {
        steward.onNewLeader();
        advance();
    }

    void zap(int channel, long dueNanos) {
        SiteRequest.Builder request = audience.zap(channel, nowMs());
        if (request == null) {
            lane.tally().refused++;
        } else {
            requests.add(request, dueNanos);
            advance();
        }
    }

    /** Starts the clock for a cut to this budget; a negative one stops it. */
    void expectCut(long kbps, long atNanos) {
        cutKbps = kbps;
        cutNanos = atNanos;
    }

    void setCapacity(OptionalLong kbps) {
        capacityKbps = kbps;
        advance();
        sendSummary();
    }

    void onMessage(ToSite message) {
        long revision = steward.knownRevision();
        keysVersion = Math.max(keysVersion, message.getKeys().getVersion());
        Lineup catalog = message.hasEntry() ? lane.catalog(message.getEntry().getConfigVersion()) : null;
        if (catalog != null && catalog.version() > entryVersion()) {
            settings = SiteTerms.Wanted.of(
                    catalog,
                    message.getEntry(),
                    Lists.transform(message.getEarlierCatalogsList(), EarlierCatalog::getConfig));
        }
        if (message.hasDeclared()) {
            steward.onDeclared(message.getDeclared(), nowMs());
        }
        if (message.hasGrant()) {
            steward.onGrant(message.getGrant(), nowMs());
        }
        if (message.hasGranted()) {
            steward.onOwner(message.getGranted());
        }
        if (message.hasReceipt()) {
            onReceipt(message.getReceipt());
        }
        if (message.getWantLinkStates() != 0) {
            steward.reportDelivery();
            lane.links()
                    .toReplicas(header().setLinkStates(audience.linkStates().setId(message.getWantLinkStates()))
                            .build());
        }
        advance();
        if (steward.knownRevision() > revision) {
            sendSummary();
        }
    }

    @Override
    public long nowMs() {
        return lane.siteNowMs();
    }

    @Override
    public long wallMs() {
        return lane.platform().wallMs();
    }

    @Override
    public SiteTerms.@Nullable Wanted settings() {
        return settings;
    }

    @Override
    public Budget withReading(Budget budget, boolean confirmedOnly) {
        return Budgets.withLink(budget, capacityKbps);
    }

    @Override
    public Measurements measurements() {
        return audience.measurements;
    }

    @Override
    public List<SiteRequest> requestsAfter(long seq) {
        return requests.after(seq, MOST_UNPLANNED);
    }

    @Override
    public Owner newOwner() {
        return Owner.newBuilder()
                .setClockId(lane.platform().randomLong() | 1)
                .setViewerAddress("synthetic:0")
                .build();
    }

    @Override
    public boolean isAReplicaBusy() {
        return lane.links().isLeaderBusy(id);
    }

    @Override
    public long diskMs() {
        return lane.links().diskMs(id);
    }

    @Override
    public void send(SiteClaim claim) {
        lane.links()
                .toLeader(withKept(header())
                        .setClockId(claim.getOwner().getClockId())
                        .setClaim(claim)
                        .setAttach(Attach.newBuilder()
                                .setViewerAddress(claim.getOwner().getViewerAddress()))
                        .build());
    }

    @Override
    public void send(SiteAppend append, boolean repeat) {
        append.getStepsList().forEach(step -> stores.onSent(new StoredStep(step).version(), lane.nowNanos()));
        lane.tally().appends++;
        lane.tally().repeats += repeat ? 1 : 0;
        lane.links().toLeader(header().setAppend(append).build());
    }

    @Override
    public void send(ForwarderCall call) {
        forwarder.take(call);
    }

    @Override
    public void onGranted(Owner owner) {
        clockId = owner.getClockId();
    }

    @Override
    public void onOpened(Ledger opened) {
        lane.tally().openings++;
        requests.renumber();
    }

    @Override
    public void onDelivered(List<SiteRecord> records) {
        Tally tally = lane.tally();
        for (SiteRecord record : records) {
            tally.refused += record.getRefusalsCount();
            int settled = requests.settle(record.getThroughSeq(), this::onSettled);
            int moves = record.hasCohorts()
                    ? countNumbered(record.getVersion())
                    : Math.max(0, record.getChangesCount() + record.getRefusalsCount() - settled);
            tally.moves += moves;
            if (record.hasBudget() && Budgets.effectiveKbps(record.getBudget()) <= cutKbps) {
                long tookUs = (lane.nowNanos() - cutNanos) / 1000;
                tally.fit.record(tookUs, moves);
                tally.slowestUsByCut.merge(cutNanos, tookUs, Math::max);
                cutKbps = -1;
            }
        }
    }

    private void onSettled(SiteRequest request, long dueNanos) {
        audience.onSettled(request);
        if (dueNanos == UNTIMED) {
            joined++;
        } else {
            lane.tally().tune.record((lane.nowNanos() - dueNanos) / 1000);
        }
    }

    private int countNumbered(long version) {
        Ledger ledger = steward.delivered();
        int count = 0;
        for (int slot = 0; slot < ledger.size(); slot++) {
            count += ledger.number(slot) == version ? 1 : 0;
        }
        return count;
    }

    private void onReceipt(SiteReceipt receipt) {
        if (receipt.getBroken() == BrokenRule.UNFIT_STEP || receipt.getBroken() == BrokenRule.TOO_FAR_AHEAD) {
            throw new OperationFailedException(
                    "the controllers reject a step of site " + id + ": " + receipt.getDetail());
        }
        stores.onStored(receipt.getStoredVersion(), sentNanos -> lane.tally().stored(sentNanos, lane.nowNanos()));
        steward.onReceipt(receipt, nowMs());
    }

    private void advance() {
        steward.claim(steward.knownEpoch());
        for (ForwarderEvent answer = nextAnswer(); answer != null; answer = nextAnswer()) {
            steward.onForwarderEvent(answer);
        }
        long dueMs = steward.dueAtMs();
        if (dueMs < wakeMs) {
            wakeMs = dueMs;
            lane.at(dueMs, () -> wake(dueMs));
        }
    }

    private @Nullable ForwarderEvent nextAnswer() {
        while (isOpen() && asked < audience.size() && requests.size() < JOIN_WINDOW) {
            requests.add(audience.join(asked++, nowMs()), UNTIMED);
        }
        steward.advance();
        return forwarder.nextAnswer();
    }

    private void wake(long dueMs) {
        if (dueMs == wakeMs) {
            wakeMs = Long.MAX_VALUE;
            advance();
        }
    }

    private void sendSummary() {
        if (clockId == 0) {
            return;
        }
        Ledger ledger = steward.delivered();
        SiteSummary.Builder summary = SiteSummary.newBuilder()
                .setEntryVersion(entryVersion())
                .setKnownRevision(steward.knownRevision())
                .setOpen(isOpen())
                .setSentKbps(ledger.loadKbps());
        capacityKbps.ifPresent(summary::setLinkKbps);
        if (beats % BEATS_PER_VITALS == 0 || !hasJoined()) {
            summary.addVitalsBuilder().setRole("agent").setVersion(Release.VERSION);
        }
        if (isOpen() && settings != null) {
            summary.setShortage(
                    Shortage.of(settings.catalog(), ledger, measurements()).toMessage());
        }
        lane.links().toReplicas(header().setSummary(summary).build());
    }

    private boolean isOpen() {
        return steward.role() == SiteSteward.Role.OWNING;
    }

    private long entryVersion() {
        return settings == null ? 0 : settings.catalog().version();
    }

    private FromSite.Builder withKept(FromSite.Builder message) {
        return message.setKeptKeys(SiteKeys.getDefaultInstance()).setTableTerms(steward.tableTerms());
    }

    private FromSite.Builder header() {
        return FromSite.newBuilder()
                .setSite(id)
                .setClockId(clockId)
                .setNowMs(nowMs())
                .setKeysVersion(keysVersion);
    }
}
