package tv.tiercast.agent.site;

import java.util.List;
import tv.tiercast.agent.link.ControllerLink;
import tv.tiercast.agent.link.ForwarderFitness;
import tv.tiercast.agent.link.ShardRoute;
import tv.tiercast.core.chain.Chain;
import tv.tiercast.core.chain.SiteSteward;
import tv.tiercast.core.fit.Shortage;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Rejected;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.KeyNote;
import tv.tiercast.protocol.site.SiteSummary;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.standby.Applied;
import tv.tiercast.protocol.standby.FollowedTable;
import tv.tiercast.runtime.CutStage;

/** A site that plans its own records. It passes events to its {@link SiteSteward}, and tells viewers what that has delivered. */
final class PlanningSite extends AgentSite {
    /** The planner takes these in the order of their arrival, so they are few enough for it to take in some milliseconds. */
    private static final int MOST_UNPLANNED = 128;

    private static final long ASK_AGAIN_MS = 1_000;
    private static final long NEVER = Long.MAX_VALUE;

    final KnownSettings settings = new KnownSettings();
    final ForwarderFitness fitness = new ForwarderFitness();
    final PlannerInputs inputs = new PlannerInputs(audience, this::shard);
    final ChainCourier courier = new ChainCourier(this::shard);
    final ReplicaReports reports = new ReplicaReports(this);

    private final SiteSteward steward = new SiteSteward(id, new StewardsWorld(this));
    private final ToldLedger told = new ToldLedger(audience);
    private final OwnCuts cuts = new OwnCuts(steward, audience, fitness);

    private boolean inTurn;
    private boolean tableSeen;
    private boolean hadStandby;
    private boolean shutOut;
    private long askAgainMs = NEVER;
    private boolean summaryDue;
    private long reportedKeysVersion;

    /** As a standby: it has followed moves that the owner may not have told. */
    private boolean movesUntold;

    PlanningSite(int id, double phase, LaneServices lane, SiteFailure failure) {
        super(id, phase, lane, failure);
    }

    @Override
    public Ledger delivered() {
        return steward.delivered();
    }

    @Override
    public boolean isCutting() {
        return cuts.isUnderWay();
    }

    @Override
    public boolean flowing() {
        return steward.chain() != null && shard().takesRequests(lane.clock().nowMs());
    }

    @Override
    public long lastSeqAllowed() {
        Chain chain = steward.chain();
        return chain == null ? 0 : chain.end().throughSeq() + MOST_UNPLANNED;
    }

    @Override
    void take(ControllerLink from, ToSite message, long nowMs) {
        long revision = steward.knownRevision();
        if (message.hasEntry()) {
            settings.take(message.getEntry(), lane.viewers().ladders().lineup(), message.getEarlierCatalogsList());
        }
        if (message.hasDeclared()) {
            steward.onDeclared(message.getDeclared(), from.framesSinceMs());
        }
        if (message.hasGrant()) {
            ownerDetector.onAnswer(nowMs);
            steward.onGrant(message.getGrant(), from.framesSinceMs());
            observe(message.getGrant().getOwner());
        }
        if (message.hasGranted()) {
            ownerDetector.onAnswer(nowMs);
            if (!reports.takeAnswerToHello(from)) {
                ownerDetector.onRefused(message.getGranted().getEpoch(), nowMs);
            }
            observe(message.getGranted());
        }
        if (message.hasReceipt()) {
            take(message.getReceipt(), from, nowMs);
        }
        if (message.getWantLinkStates() != 0 && ownership.owned()) {
            steward.reportDelivery();
            reports.sendTo(
                    from,
                    reports.header()
                            .setLinkStates(inputs.linkStates(message.getWantLinkStates()))
                            .build());
        }
        if (steward.knownRevision() > revision) {
            figures.timeCut();
            cutIfOverloaded();
        }
    }

    private void take(SiteReceipt receipt, ControllerLink from, long nowMs) {
        courier.onReceipt(nowMs);
        if (receipt.getBroken() == BrokenRule.UNFIT_STEP || receipt.getBroken() == BrokenRule.HISTORY_LOST) {
            lane.log()
                    .warn(
                            id,
                            "opening it again, after the controllers' " + receipt.getBroken() + " "
                                    + receipt.getDetail());
        }
        steward.onReceipt(receipt, from.framesSinceMs());
        if (receipt.hasOwner()) {
            observe(receipt.getOwner());
        }
    }

    @Override
    void take(ForwarderEvent event, long nowMs) {
        switch (event.getBodyCase()) {
            case TABLE -> {
                tableSeen = true;
                shutOut = false;
                fitness.onTable(event.getTable());
            }
            case INSTALLED -> cuts.prepareToTell();
            case REJECTED -> onRejected(event.getRejected(), nowMs);
            case ROSTER -> hadStandby |= event.getRoster().getEntriesCount() > 1;
            case APPLIED -> onApplied(event.getApplied());
            default -> {}
        }
        steward.onForwarderEvent(event);
        tell(nowMs);
        if (event.hasCapacity() || event.hasInstalled()) {
            cutIfOverloaded();
        }
    }

    @Override
    void takeForwarderLink(boolean up) {
        askAgainMs = NEVER;
        fitness.onLink();
        cuts.onFailed();
        steward.onForwarderLink(up);
    }

    @Override
    long work(ShardRoute shard, boolean forwarderDown, long nowMs) {
        if (nowMs >= askAgainMs) {
            takeForwarderLink(true);
        }
        cuts.prepareToTell();
        fitness.advance(steward.tableVersion(), nowMs);
        boolean open = steward.role() == SiteSteward.Role.OWNING;
        if (open) {
            link.follow(delivered().budget(), delivered(), false);
            catchUpIfWanted(delivered(), nowMs);
        }
        boolean overloaded = steward.isOverloaded();
        // A site that is cut off cannot know whether its budget has been cut too.
        if (overloaded || shard.cutOff(nowMs)) {
            audience.loss().onOverfull(nowMs);
        }
        boolean newPeriod = countPeriod(open && !forwarderDown && !shard.cutOff(nowMs), nowMs);
        if (open && (audience.noticeSleep() || newPeriod)) {
            inputs.survey(told.version(), nowMs);
        }
        serveViewers(delivered(), !forwarderDown, FollowedTable.getDefaultInstance(), nowMs);
        reports.sayHelloIfDue(nowMs);
        takeTurn();
        cuts.countObstacles(overloaded, ownership.owned() || actsForOwner(), nowMs);
        tell(nowMs);
        if (ownership.owned() && (newPeriod || summaryDue || keyring.version() != reportedKeysVersion)) {
            sendSummary(forwarderDown);
        }
        return overloaded || !steward.isSettled() || claimer.isSeizing() ? 0 : steward.dueAtMs();
    }

    @Override
    void passOn(KeyNote keys, long nowMs) {
        reports.tellAll(reports.header().setKeyNote(keys));
    }

    /** Only a grant makes this agent the owner. Other news of its own epoch may come first, or be from an earlier tenure. */
    @Override
    void observe(Owner owner) {
        boolean self = steward.isSelf(owner);
        steward.onOwner(owner);
        if (!self) {
            super.observe(owner);
        }
    }

    @Override
    void onTurn(SiteOwnership.Turn turn, long nowMs) {
        reports.restart();
        summaryDue = true;
    }

    @Override
    long tableVersion() {
        return steward.tableVersion();
    }

    @Override
    boolean isOverloaded() {
        return steward.isOverloaded();
    }

    @Override
    boolean isShutOut() {
        return shutOut;
    }

    /** Whether this agent is the standby of an owner that has gone or stands still. */
    boolean actsForOwner() {
        return !ownership.owned() && ownerDetector.isNextInLine() && !ownerDetector.ownerIsPrompt();
    }

    /** Adds what controllers that have lost history may need back. */
    FromSite.Builder withKept(FromSite.Builder message) {
        return message.setKeptKeys(keyring.kept())
                .setTableTerms(steward.tableTerms())
                .setKeepsCatalog(lane.controllers().keepsCatalog());
    }

    boolean hasHadStandby() {
        return hadStandby;
    }

    boolean hasSeenTable() {
        return tableSeen;
    }

    boolean isInTurn() {
        return inTurn;
    }

    void onGranted(Owner owner) {
        ownership.claimUnder(owner.getClockId());
        super.observe(owner);
    }

    void onCutSent(Ledger cut) {
        cuts.onSent(cut);
    }

    /** The voided work is planned again at once, and the last survey would only expire with it again. */
    void onExpired() {
        long nowMs = lane.clock().nowMs();
        inputs.onExpired(nowMs);
        inputs.survey(told.version(), nowMs);
    }

    void onOpened(Ledger opened) {
        long nowMs = lane.clock().nowMs();
        told.follow(opened, false, nowMs);
        audience.onOpened(opened, nowMs);
        inputs.onOpened(opened.owner());
        summaryDue = true;
    }

    void onDelivered(List<SiteRecord> records) {
        told.onDelivered(records);
    }

    private void takeTurn() {
        if (courier.noticeNewRoute()) {
            steward.onNewLeader();
        }
        steward.claim(ownership.highestEpoch());
        inputs.beginTurn();
        inTurn = true;
        steward.advance();
        inTurn = false;
    }

    /** A cut does not wait for the lane's other events, and nothing is planned ahead of its other sites' cuts. */
    private void cutIfOverloaded() {
        if (!cuts.isUnderWay() && steward.isOverloaded() && (ownership.owned() || actsForOwner())) {
            CutStage.HEARD.reachedBy(id);
            steward.advance();
        }
    }

    private void tell(long nowMs) {
        summaryDue |= cuts.noticeDelivery(nowMs);
        Ledger tellable = steward.tellable();
        movesUntold |= tellable != null && told.follow(tellable, steward.isDoubted(), nowMs);
        if (movesUntold && actsForOwner()) {
            movesUntold = false;
            audience.tellLastMoves(nowMs);
        }
    }

    private void onApplied(Applied applied) {
        if (applied.hasNote()) {
            onNote(applied.getNote(), applied.getVersion(), delivered().owner());
        }
        if (steward.chain() == null) {
            told.onDelivered(applied.getRecordsList());
        }
    }

    private void onRejected(Rejected rejected, long nowMs) {
        Rejected.Cause cause = rejected.getCause();
        if (cuts.isUnderWay() && cause != Rejected.Cause.WRONG_VERSION && cause != Rejected.Cause.FALLEN_BACK) {
            fitness.onRefused(nowMs);
        }
        cuts.onFailed();
        if (cause == Rejected.Cause.NOT_ALLOWED) {
            shutOut = true;
            askAgainMs = Math.min(askAgainMs, nowMs + ASK_AGAIN_MS);
        }
        if (shutOut || cause == Rejected.Cause.MALFORMED || cause == Rejected.Cause.OVER_BUDGET) {
            lane.log().warn(id, "the forwarder refused a call (" + cause + "): " + rejected.getDetail());
        }
    }

    private void sendSummary(boolean forwarderDown) {
        summaryDue = false;
        reportedKeysVersion = keyring.version();
        SiteSummary.Builder summary = SiteSummary.newBuilder()
                .setEntryVersion(settings.version())
                .setKnownRevision(steward.knownRevision())
                .setOpen(steward.role() == SiteSteward.Role.OWNING)
                .setForwarderDown(forwarderDown);
        if (link.kbps() != Long.MAX_VALUE) {
            summary.setLinkKbps(link.kbps());
        }
        SiteTerms.Wanted wanted = settings.wanted();
        if (summary.getOpen() && wanted != null) {
            summary.setShortage(
                    Shortage.of(wanted.catalog(), delivered(), inputs.newest()).toMessage());
        }
        cuts.describeIn(summary);
        reports.send(summary);
    }
}
