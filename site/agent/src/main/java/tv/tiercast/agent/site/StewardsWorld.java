package tv.tiercast.agent.site;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.link.ShardRoute;
import tv.tiercast.core.chain.SiteWorld;
import tv.tiercast.core.ledger.InstallValidator;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.core.link.SecondLook;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.FallbackObstacle;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.runtime.CutStage;

/** The agent as its {@link SiteSteward} sees it. */
final class StewardsWorld implements SiteWorld {
    /** From the leave to plan until the planner reads the measurements, at most. */
    private static final long PLANNING_MS = 10;

    private final AgentSite site;
    private final SiteRecords records;
    private final LaneServices lane;

    StewardsWorld(AgentSite site, SiteRecords records) {
        this.records = records;
        this.site = site;
        this.lane = site.lane;
    }

    @Override
    public long nowMs() {
        return lane.clock().nowMs();
    }

    @Override
    public long wallMs() {
        return lane.clock().wallMs();
    }

    @Override
    public Surroundings surroundings() {
        long nowMs = nowMs();
        ShardRoute shard = site.shard();
        return new Surroundings(
                shard.takesRequests(nowMs) ? 0 : Long.MAX_VALUE,
                nowMs - shard.contact().leaseRenewedMs(),
                shard.cutOff(nowMs),
                shard.contact().mayBeReadingBacklog(nowMs),
                records.fitness.obstacle(nowMs) != FallbackObstacle.NO_OBSTACLE,
                records.actsForOwner(),
                !records.isOpen() && records.witnesses.isAnyMissing());
    }

    @Override
    public SiteTerms.@Nullable Wanted settings() {
        return records.settings.wanted();
    }

    @Override
    public @Nullable Lineup catalogOf(long version) {
        return records.settings.catalogOf(version, lane.viewers().ladders().lineup());
    }

    @Override
    public @Nullable Lineup lastCatalog() {
        Lineup sent = SiteWorld.super.lastCatalog();
        return sent != null
                ? sent
                : lane.controllers().keptCatalog().map(Lineup::of).orElse(null);
    }

    @Override
    public Budget withReading(Budget budget, boolean confirmedOnly) {
        return site.link.into(budget, confirmedOnly);
    }

    @Override
    public Budget withOwnFacts(Budget budget) {
        Budget known = site.audience.addresses().into(budget);
        // It is noted so that its alarm outlasts the owner.
        return site.vitals.hasLostStandby() && !known.getLostStandby()
                ? known.toBuilder().setLostStandby(true).build()
                : known;
    }

    @Override
    public @Nullable SiteTiers foundTiers() {
        return site.vitals.tiers();
    }

    @Override
    public ByteString note() {
        return site.claimer.leftForwarder.marked(site.keyring.note());
    }

    @Override
    public Measurements measurements() {
        return records.inputs.usable(nowMs());
    }

    @Override
    public List<SiteRequest> requestsAfter(long seq) {
        return records.inputs.requestsAfter(seq, nowMs());
    }

    @Override
    public boolean hasTimeToPlan() {
        return records.isInTurn() && !awaitsSurvey() && lane.turns().take(site.id);
    }

    /** A survey that storing has outrun is made again within a few ticks. A plan without it would lower viewers for nothing. */
    private boolean awaitsSurvey() {
        return records.isOpen() && !records.inputs.usable(nowMs() + PLANNING_MS).equals(records.inputs.newest());
    }

    @Override
    public Owner newOwner() {
        return Owner.newBuilder()
                .setClockId(lane.platform().randomLong() | 1) // 0 means no owner
                .setViewerAddress(lane.viewerAddress())
                .build();
    }

    @Override
    public long claimEveryMs(boolean tableRead) {
        if (site.ownership.owned()) {
            return tableRead ? OwnershipClaimer.CLAIM_EVERY_MS : Long.MAX_VALUE;
        }
        boolean awaitsTable =
                !tableRead && !site.lacksForwarder(nowMs()) && !site.ownerDetector.hasJustLostForwarder(nowMs());
        return awaitsTable ? Long.MAX_VALUE : site.claimEveryMs(nowMs());
    }

    @Override
    public long surveyAheadMs() {
        return records.inputs.aheadMs(nowMs());
    }

    @Override
    public SecondLook lookAgain(long viewer, boolean hurried) {
        return records.inputs.lookAgain(viewer, hurried, nowMs());
    }

    @Override
    public long diskMs() {
        return site.shard().diskMs();
    }

    @Override
    public long patienceMs(int bytes) {
        return records.courier.patienceMs(bytes);
    }

    @Override
    public long forwarderUs(long siteMs) {
        return lane.forwarder().timeUs(siteMs);
    }

    @Override
    public long expiryUs(long siteMs) {
        return lane.forwarder().deadlineUs(siteMs);
    }

    @Override
    public void send(SiteClaim claim) {
        Attach.Builder attach = site.claimer.attach(records.hasSeenTable(), site.keyring.revokedTokens()).toBuilder();
        if (site.ownership.owned()) {
            attach.setFailedEpoch(site.ownership.epoch()).setReopens(true);
        }
        records.courier.sendClaim(
                records.withKept(records.reports.header(claim.getOwner().getClockId()))
                        .setClaim(claim)
                        .setAttach(attach));
    }

    @Override
    public void send(SiteAppend append, Carriage carriage, boolean repeat) {
        records.courier.sendAppend(records.reports.header(append.getClockId()).setAppend(append), carriage, repeat);
    }

    @Override
    public void send(ForwarderCall call) {
        if (call.getInstall().hasSnapshot()) {
            records.onSnapshotSent(nowMs());
        }
        lane.forwarder().send(call);
        if (InstallValidator.isEarlyCut(call.getInstall())) {
            CutStage.PLANNED.reachedBy(site.id);
            lane.rounds().onQueued();
        }
        List<SiteRecord> sent = call.getInstall().getRecordsList();
        if (!sent.isEmpty()) {
            records.fitness.onSent(sent.get(sent.size() - 1).getVersion(), nowMs());
        }
    }

    @Override
    public void onGranted(Owner owner) {
        site.onGranted(owner);
    }

    @Override
    public void onOpening(Budget logged, Ledger table, boolean mayBeBehind) {
        site.link.follow(logged, table, mayBeBehind);
    }

    @Override
    public void onCutSent(Ledger cut) {
        records.onCutSent(cut);
    }

    @Override
    public void onExpired() {
        records.onExpired();
    }

    @Override
    public void onOpened(Ledger opened) {
        records.onOpened(opened);
    }

    @Override
    public void onDelivered(List<SiteRecord> delivered) {
        records.onDelivered(delivered);
    }
}
