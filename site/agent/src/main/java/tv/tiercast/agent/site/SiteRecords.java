package tv.tiercast.agent.site;

import java.util.List;
import java.util.Set;
import tv.tiercast.agent.link.ControllerLink;
import tv.tiercast.agent.link.ForwarderFitness;
import tv.tiercast.agent.link.ShardRoute;
import tv.tiercast.core.chain.Chain;
import tv.tiercast.core.chain.SiteSteward;
import tv.tiercast.core.fit.Shortage;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Rejected;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.FallbackObstacle;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.KeyNote;
import tv.tiercast.protocol.site.SiteSummary;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.standby.AgentRoster;
import tv.tiercast.protocol.standby.Applied;
import tv.tiercast.runtime.CutStage;

/** Passes a site's events to its {@link SiteSteward}, and tells viewers what that has delivered. */
final class SiteRecords {
    /**
     * So many requests, and one for so many viewers, may wait for the planner. It takes them in the order of their arrival, so
     * they are only about what a busy lane plans in one turn.
     */
    private static final int MOST_UNPLANNED = 128;

    private static final int VIEWERS_PER_UNPLANNED = 64;

    /** Counting a shortage looks at every viewer, so a larger site does it less often. */
    private static final long RECOUNT_MS_PER_VIEWER = 3;

    private static final long LONGEST_RECOUNT_MS = 2_500;

    private static final long ASK_AGAIN_MS = 1_000;
    private static final long NEVER = Long.MAX_VALUE;
    private static final Set<Rejected.Cause> NOT_THE_CUTS_FAULT = Set.of(
            Rejected.Cause.WRONG_VERSION,
            Rejected.Cause.FALLEN_BACK,
            Rejected.Cause.SWITCH_REFUSED,
            Rejected.Cause.LINK_SHRANK);

    final KnownSettings settings = new KnownSettings();
    final ForwarderFitness fitness = new ForwarderFitness();
    final TableWitnesses witnesses = new TableWitnesses();
    final StallTimers stalls = new StallTimers();
    final PlannerInputs inputs;
    final ChainCourier courier;
    final ReplicaReports reports;

    private final AgentSite site;
    private final SiteSteward steward;
    private final ToldLedger told;
    private final OwnCuts cuts;

    private boolean inTurn;
    private boolean tableSeen;
    private boolean shutOut;
    private long askAgainMs = NEVER;
    private boolean summaryDue;
    private long reportedKeysVersion;
    private Shortage shortage = Shortage.NONE;
    private LinkKbps countedLimits = LinkKbps.NOTHING;
    private long recountMs;
    private long snapshotSentMs;

    /** New overrides have left viewers misranked, and their caller waits to hear that this has ended. */
    private boolean awaitedRanks;

    /** As a standby: it has followed moves that the owner may not have told. */
    private boolean movesUntold;

    SiteRecords(AgentSite site) {
        this.site = site;
        inputs = new PlannerInputs(site.audience, site::shard);
        courier = new ChainCourier(site::shard);
        reports = new ReplicaReports(site);
        steward = new SiteSteward(site.id, new StewardsWorld(site, this));
        told = new ToldLedger(site.audience);
        cuts = new OwnCuts(steward, site.audience, fitness, site.lane.cuts());
    }

    boolean isOpen() {
        return steward.chain() != null;
    }

    /** Returns whether that is this agent. */
    boolean onOwner(Owner owner) {
        boolean self = steward.isSelf(owner);
        steward.onOwner(owner);
        return self;
    }

    Ledger delivered() {
        return steward.delivered();
    }

    long lastSeqAllowed() {
        Chain chain = steward.chain();
        return chain == null
                ? 0
                : chain.end().throughSeq() + MOST_UNPLANNED + chain.end().size() / VIEWERS_PER_UNPLANNED;
    }

    void take(ControllerLink from, ToSite message, long nowMs) {
        long revision = steward.knownRevision();
        if (message.hasEntry()) {
            settings.take(message.getEntry(), site.lane.viewers().ladders().lineup(), message.getEarlierCatalogsList());
        }
        if (message.hasDeclared()) {
            steward.onDeclared(message.getDeclared(), from.framesSinceMs());
        }
        if (message.hasGrant() || message.hasGranted()) {
            courier.onClaimAnswered();
        }
        if (message.hasGrant()) {
            site.lane
                    .controllers()
                    .inheritedCatalog()
                    .ifPresent(saved -> settings.assume(steward.delivered().configVersion(), saved));
            site.ownerDetector.onAnswer(nowMs);
            steward.onGrant(message.getGrant(), from.framesSinceMs());
            site.observe(message.getGrant().getOwner());
        }
        if (message.hasGranted()) {
            site.ownerDetector.onAnswer(nowMs);
            if (!reports.takeAnswerToHello(from)) {
                site.ownerDetector.onRefused(message.getGranted().getEpoch(), nowMs);
                if (site.claimer.onRefused(message.getGranted())) {
                    steward.saveNote();
                }
            }
            site.observe(message.getGranted());
        }
        if (message.hasReceipt()) {
            take(message.getReceipt(), from);
        }
        if (message.getWantLinkStates() != 0 && site.ownership.owned()) {
            steward.reportDelivery();
            reports.sendTo(
                    from,
                    reports.header()
                            .setLinkStates(inputs.linkStates(message, nowMs))
                            .build());
        }
        if (steward.knownRevision() > revision) {
            site.figures.timeCut();
            cutIfOverloaded();
        }
    }

    private void take(SiteReceipt receipt, ControllerLink from) {
        if (receipt.getBroken() == BrokenRule.UNFIT_STEP || receipt.getBroken() == BrokenRule.HISTORY_LOST) {
            site.lane
                    .log()
                    .warn(
                            site.id,
                            "opening it again, after the controllers' " + receipt.getBroken() + " "
                                    + receipt.getDetail());
        }
        steward.onReceipt(receipt, from.framesSinceMs());
        if (receipt.hasOwner()) {
            site.observe(receipt.getOwner());
        }
        if (site.lane.turns().isBehind()) {
            steward.installStored(); // it would otherwise queue behind other sites' surveys and plans
        }
    }

    void take(ForwarderEvent event, long nowMs) {
        switch (event.getBodyCase()) {
            case TABLE -> {
                tableSeen = true;
                shutOut = false;
                fitness.onTable();
            }
            case REJECTED -> onRejected(event.getRejected(), nowMs);
            case ROSTER -> witnesses.onRoster(event.getRoster(), steward.isUnbroken());
            case APPLIED -> onApplied(event.getApplied());
            default -> {}
        }
        steward.onForwarderEvent(event);
        site.link.giveWayTo(delivered().budget());
        tell(nowMs);
        if (event.hasCapacity() || event.hasInstalled() || event.hasRoster()) {
            cutIfOverloaded();
        }
    }

    void takeForwarderLink(boolean up) {
        askAgainMs = NEVER;
        fitness.onLink();
        cuts.onFailed();
        witnesses.onRoster(AgentRoster.getDefaultInstance(), steward.isUnbroken());
        steward.onForwarderLink(up);
    }

    /** Does what is due, and returns when it next has work if no event comes first. */
    long work(ShardRoute shard, boolean forwarderDown, long nowMs) {
        if (nowMs >= askAgainMs) {
            takeForwarderLink(true);
        }
        fitness.advance(steward.tableVersion(), nowMs);
        boolean open = steward.role() == SiteSteward.Role.OWNING;
        if (open) {
            site.link.follow(delivered().budget(), delivered(), false);
            site.catchUpIfWanted(delivered(), nowMs);
        }
        boolean overloaded = noticeOverload(nowMs);
        stalls.onTenure(site.ownership.owned() && !open && !forwarderDown && !shard.cutOff(nowMs), nowMs);
        // A site that is cut off cannot know whether its budget has been cut too.
        if (overloaded || shard.cutOff(nowMs)) {
            site.audience.loss().onOverfull(nowMs);
        }
        boolean newPeriod = site.countPeriod(open && !forwarderDown && !shard.cutOff(nowMs), nowMs);
        if (open) {
            inputs.keepSurveying(newPeriod, told.version(), nowMs);
        }
        site.serveViewers(delivered(), !forwarderDown, nowMs);
        reports.sayHelloIfDue(nowMs);
        takeTurn();
        boolean onDuty = site.ownership.owned() || actsForOwner();
        cuts.countObstacles(overloaded, onDuty, nowMs);
        if (overloaded && onDuty && steward.obstacleToCut() == FallbackObstacle.OUT_OF_TOUCH) {
            shard.contact().hurry(nowMs);
        }
        tell(nowMs);
        summaryDue |= newPeriod || site.keyring.version() != reportedKeysVersion;
        boolean owesSummary = summaryDue && site.ownership.owned();
        if (owesSummary && site.lane.cuts().holdsLane()) {
            return 0; // it looks at every viewer
        } else if (owesSummary) {
            sendSummary(forwarderDown);
        }
        return overloaded || !steward.isSettled() || site.claimer.isSeizing()
                ? 0
                : Math.min(steward.dueAtMs(), open ? inputs.nextPartAtMs() : NEVER);
    }

    /** Sends it to every replica. */
    void passOn(KeyNote keys, long nowMs) {
        reports.tellAll(reports.header().setKeyNote(keys));
    }

    void saveNote() {
        steward.saveNote();
    }

    void onTurn() {
        reports.restart();
        summaryDue = true;
    }

    /** Of the forwarder's table, beneath any fallback. */
    long tableVersion() {
        return steward.tableVersion();
    }

    boolean isOverloaded() {
        return steward.isOverloaded();
    }

    /** Whether the forwarder has last said that it does not host this site, or not for this agent. */
    boolean isShutOut() {
        return shutOut;
    }

    /** Whether this agent is the standby of an owner that has gone, stands still or fails to cut. */
    boolean actsForOwner() {
        return !site.ownership.owned()
                && site.ownerDetector.isNextInLine()
                && (!site.ownerDetector.ownerIsPrompt()
                        || stalls.isCutOverdue(
                                site.ownerDetector.haveOwnLinksStalled(),
                                site.lane.clock().nowMs()));
    }

    /** Adds what controllers that have lost history may need back. */
    FromSite.Builder withKept(FromSite.Builder message) {
        return message.setKeptKeys(site.keyring.kept())
                .setMovedAway(site.claimer.hasMovedAway())
                .setTableTerms(steward.tableTerms())
                .setPortsVersion(site.lane.forwarder().portsOf(site.id).getVersion())
                .setKeepsCatalog(site.lane.controllers().keepsCatalog());
    }

    boolean isDoubted() {
        return steward.isDoubted();
    }

    boolean hasHandedBack() {
        return steward.hasHandedBack();
    }

    boolean hasSeenTable() {
        return tableSeen;
    }

    boolean isInTurn() {
        return inTurn;
    }

    void onSnapshotSent(long nowMs) {
        snapshotSentMs = nowMs;
    }

    void onCutSent(Ledger cut) {
        cuts.onSent(cut);
    }

    /** The voided work is planned again at once, and the last survey would only expire with it again. */
    void onExpired() {
        long nowMs = site.lane.clock().nowMs();
        inputs.onExpired(nowMs);
        inputs.survey(told.version(), nowMs);
    }

    void onOpened(Ledger opened) {
        long nowMs = site.lane.clock().nowMs();
        told.follow(opened, false, nowMs);
        site.audience.onOpened(opened, nowMs);
        // The forwarder's confirmation bears a time from after the opening was sent.
        site.audience
                .passedReports()
                .inherit(snapshotSentMs, site.lane.forwarder().timeUs(nowMs + 1));
        inputs.onOpened(opened.owner());
        inputs.survey(told.version(), nowMs);
        summaryDue = true;
    }

    void onDelivered(List<SiteRecord> records) {
        told.onDelivered(records);
        summaryDue |= awaitedRanks;
    }

    private boolean noticeOverload(long nowMs) {
        boolean overloaded = steward.isOverloaded();
        if (overloaded && !site.ownership.owned()) {
            site.link.recount(); // the owner may have found a rise steady a moment sooner
            overloaded = steward.isOverloaded();
        }
        boolean cuttable = overloaded && steward.obstacleToCut() == FallbackObstacle.NO_OBSTACLE;
        stalls.onLoad(overloaded ? steward.overloadedKbps() : 0, overloaded, cuttable, nowMs);
        return overloaded;
    }

    private void takeTurn() {
        if (courier.noticeNewRoute()) {
            steward.onNewLeader();
        }
        steward.claim(site.ownership.highestEpoch());
        inputs.beginTurn();
        inTurn = true;
        steward.advance();
        inTurn = false;
    }

    /** Nothing is planned ahead of a cut, or of those of the lane's other sites. */
    private void cutIfOverloaded() {
        if (mustCut()) {
            if (site.lane.rounds().add(site.id)) {
                site.lane.platform().hurry();
            }
            site.wake();
        }
    }

    private boolean mustCut() {
        return !cuts.isUnderWay() && steward.isOverloaded() && (site.ownership.owned() || actsForOwner());
    }

    /** See {@link SiteSteward#draftCut}. Call {@link #cut} after it. */
    Runnable draftCut() {
        if (!mustCut()) {
            return () -> {};
        }
        CutStage.HEARD.reachedBy(site.id);
        return steward.draftCut();
    }

    void cut() {
        steward.advance();
    }

    private void tell(long nowMs) {
        summaryDue |= cuts.noticeDelivery(nowMs);
        Ledger tellable = steward.tellable();
        movesUntold |= tellable != null && told.follow(tellable, steward.isDoubted(), nowMs);
        if (movesUntold && actsForOwner()) {
            movesUntold = false;
            site.audience.tellLastMoves(nowMs);
        }
    }

    private void onApplied(Applied applied) {
        if (applied.hasNote()) {
            site.onNote(applied.getNote(), applied.getVersion(), delivered().owner());
        }
        if (steward.chain() == null) {
            told.onDelivered(applied.getRecordsList());
        }
    }

    private void onRejected(Rejected rejected, long nowMs) {
        Rejected.Cause cause = rejected.getCause();
        if (cuts.isUnderWay() && !NOT_THE_CUTS_FAULT.contains(cause)) {
            fitness.onRefused(nowMs);
        }
        cuts.onFailed();
        if (cause == Rejected.Cause.NOT_ALLOWED) {
            shutOut = true;
            askAgainMs = Math.min(askAgainMs, nowMs + ASK_AGAIN_MS);
        }
        if (shutOut || cause == Rejected.Cause.MALFORMED || cause == Rejected.Cause.OVER_BUDGET) {
            site.lane.log().warn(site.id, "the forwarder refused a call (" + cause + "): " + rejected.getDetail());
        }
    }

    /** It is counted again if the budget has changed, or once the site's size allows. */
    private Shortage shortage(Lineup catalog, long nowMs) {
        Ledger delivered = delivered();
        LinkKbps limits = LinkKbps.allowedBy(delivered.budget());
        if (nowMs >= recountMs || !limits.equals(countedLimits)) {
            shortage = Shortage.of(catalog, delivered, inputs.newest());
            countedLimits = limits;
            recountMs = nowMs + Math.min(LONGEST_RECOUNT_MS, delivered.size() * RECOUNT_MS_PER_VIEWER);
        }
        return shortage;
    }

    private void sendSummary(boolean forwarderDown) {
        summaryDue = false;
        boolean newKeys = reportedKeysVersion != site.keyring.version();
        reportedKeysVersion = site.keyring.version();
        SiteSummary.Builder summary = SiteSummary.newBuilder()
                .setEntryVersion(settings.version())
                .setKnownRevision(steward.knownRevision())
                .setOpen(steward.role() == SiteSteward.Role.OWNING)
                .setForwarderDown(forwarderDown);
        if (site.link.uplinkKbps() != Long.MAX_VALUE) {
            summary.setLinkKbps(site.link.uplinkKbps());
        }
        SiteTerms.Wanted wanted = settings.wanted();
        if (summary.getOpen() && wanted != null) {
            summary.setShortage(
                    shortage(wanted.catalog(), site.lane.clock().nowMs()).toMessage());
        }
        summary.addAllMisranked(site.audience.misranked(delivered()));
        awaitedRanks = summary.getMisrankedCount() > 0 && newKeys;
        cuts.describeIn(summary);
        reports.send(summary);
    }
}
