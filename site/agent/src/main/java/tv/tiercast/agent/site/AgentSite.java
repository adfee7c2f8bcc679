package tv.tiercast.agent.site;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.agent.fallback.FallbackState;
import tv.tiercast.agent.fallback.SiteFallback;
import tv.tiercast.agent.gate.InstallBacklog;
import tv.tiercast.agent.gate.InstallGate;
import tv.tiercast.agent.gate.Installer;
import tv.tiercast.agent.gate.TableTrust;
import tv.tiercast.agent.link.ControllerLink;
import tv.tiercast.agent.link.ShardRoute;
import tv.tiercast.agent.viewer.AgentAddresses;
import tv.tiercast.agent.viewer.Audience;
import tv.tiercast.agent.viewer.Keyring;
import tv.tiercast.agent.viewer.Standing;
import tv.tiercast.agent.viewer.ViewerClock;
import tv.tiercast.agent.viewer.ViewerMessageHandler;
import tv.tiercast.core.ledger.Departures;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.RecentRefusals;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.KeyNote;
import tv.tiercast.protocol.site.Mend;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.standby.AgentRoster;
import tv.tiercast.protocol.standby.Applied;
import tv.tiercast.protocol.standby.Attendance;

/** One site in an agent. Events change the state of its parts, and {@link #advance} then does whatever is due. */
public final class AgentSite implements Standing {
    private static final Logger LOG = LoggerFactory.getLogger(AgentSite.class);

    private static final long KEYS_IF_DOUBTED_MS = 1_000;
    private static final long KEYS_EVERY_MS = 30_000;

    /** Chores that are in no hurry, such as briefs and priorities, wait this long at most at a site at rest. */
    private static final long LONGEST_REST_MS = 100;

    private final int id;
    private final LaneServices lane;
    private final SiteOwnership ownership;
    private final OwnerFailureDetector ownerDetector;
    private final OwnershipClaimer claimer;
    private final Keyring keyring;
    private final KeyHandover keyHandover;
    private final InstallBacklog backlog;
    private final InstallGate gate;
    private final Installer installer;
    private final SiteFallback fallback;
    private final Audience audience;
    private final Digests digests;
    private final LeaderClient leaderClient;
    private final LedgerOffer offer;
    private final Briefings briefings;
    private final SiteConcerns concerns;
    private long viewerClockId;
    private boolean tableSeen;

    private boolean caughtUp;
    private boolean wasCutOff;
    private boolean forwarderWasDown;
    private boolean awake;
    private long restsUntilMs;
    private long surveyAtMs;
    private long attachedMs;
    private int attaches;
    private String lastError = "";

    AgentSite(int id, double phase, LaneServices lane, SiteFailure failure) {
        this.id = id;
        this.lane = lane;
        ownership = new SiteOwnership(lane.platform()::randomLong);
        ownerDetector = new OwnerFailureDetector(id, ownership, lane, failure);
        keyring = new Keyring(id, lane.clock()::wallMs);
        keyHandover = new KeyHandover(keyring);
        backlog = new InstallBacklog(id);
        gate = new InstallGate(backlog);
        installer = new Installer(id, backlog, gate, lane.forwarder(), this::onInstalled);
        audience = new Audience(id, keyring, lane.viewers(), this);
        fallback = new SiteFallback(
                ownerDetector,
                backlog,
                installer,
                audience,
                lane.viewers().ladders(),
                lane.fallbacks(),
                lane.platform()::survive);
        briefings = new Briefings(id, audience.briefs(), backlog, lane.forwarder());
        claimer = new OwnershipClaimer(ownership, ownerDetector, briefings, lane, failure.count() == 0);
        concerns = new SiteConcerns(id, audience, lane.log());
        digests = new Digests(audience, backlog);
        leaderClient = new LeaderClient(id, ownership, backlog, gate, audience, digests, fallback);
        offer = new LedgerOffer(ownership, ownerDetector, installer);
        viewerClockId = ViewerClock.id(0, lane.platform().randomLong());
        surveyAtMs = lane.clock().nowMs() / Digests.PERIOD_MS * Digests.PERIOD_MS + Digests.offsetMs(phase);
    }

    public int id() {
        return id;
    }

    /** Tells the site's other agents that this one neither owns it nor can take it for now. */
    void stepBack() {
        ownerDetector.stepBack(lane.clock().nowMs());
    }

    /** What viewers hold. */
    public Ledger delivered() {
        return backlog.delivered();
    }

    /** Whether it waits for the forwarder, in order to fall back. */
    public boolean isFallingBack() {
        return fallback.state().isUnderWay();
    }

    /** Whether it owns the site, and has viewers left to describe to a new standby. */
    public boolean isBriefing() {
        return audience.briefs().isInRound();
    }

    public ViewerMessageHandler reception() {
        return audience.reception();
    }

    public void onControllerMessage(ControllerLink from, ToSite message) {
        long nowMs = lane.clock().nowMs();
        if (!message.getError().isEmpty() && !message.getError().equals(lastError)) {
            lastError = message.getError();
            LOG.error("Site {}: {}", id, lastError);
        }
        if (message.hasKeys()) {
            keyring.onKeys(message.getKeys(), shard().isLedThrough(from), nowMs);
            leaderClient.noteKeys(keyring.version());
        }
        if (message.hasKeyNote()) {
            keyHandover.onInherited(message.getKeyNote());
        }
        if (message.hasSnapshot()) {
            gate.receive(message.getSnapshot());
        }
        receive(message.getRecordsList(), nowMs);
        observe(backlog.owner());
        if (message.hasAppliedBudget()) {
            installer.onAppliedBudget(message.getAppliedBudget());
        }
        if (message.hasFencedBy()) {
            ownerDetector.onAnswer(nowMs);
            ownerDetector.onRefused(message.getFencedBy().getEpoch(), nowMs);
            observe(message.getFencedBy());
        }
        message.getPassedOnList().forEach(cut -> fallback.onPassedOn(cut, shard(), lane.clock(), this::wake));
        if (message.getWantFullDigest()) {
            digests.resendAllTo(from);
        }
        if (message.getWantSnapshot() && shard().isLedThrough(from)) {
            ownerDetector.onAnswer(nowMs);
            offer.onAsked(from, backlog.trust(), nowMs);
        }
        wake();
    }

    public void onForwarderLink(boolean up) {
        ownerDetector.onRoster(null, lane.clock().nowMs());
        offer.cancel();
        installer.onLink(up, ownership.epoch());
        wake();
    }

    public void onForwarderEvent(ForwarderEvent event) {
        if (event.hasTable() || event.hasInstalled() || event.hasCounters()) {
            leaderClient.noteSaved(event);
        }
        switch (event.getBodyCase()) {
            case TABLE -> onTable(event.getTable());
            case INSTALLED -> {
                fallback.prepareToTell();
                installer.onInstalled(event.getInstalled());
            }
            case REJECTED -> {
                observeEpoch(event.getRejected().getEpoch());
                installer.onRejected(
                        event.getRejected(), ownership.epoch(), lane.clock().nowMs());
            }
            case CAPACITY -> {
                onCapacity(event.getCapacity());
                fallback.advance(shard(), digests.capacityKbps(), lane.clock().nowMs());
            }
            case COUNTERS -> {
                digests.onCounters(event.getCounters());
                if (event.getCounters().hasPorts()) {
                    audience.ports().onPorts(event.getCounters().getPorts());
                }
                audience.loss().onCounters(event.getCounters());
                return;
            }
            case LOSS -> {
                audience.loss().onMeasured(event.getLoss(), lane.clock().nowMs());
                return;
            }
            case ROSTER -> onRoster(event.getRoster());
            case APPLIED -> {
                onApplied(event.getApplied());
                restsUntilMs = 0;
                return;
            }
            case BRIEFING -> {
                briefings.take(
                        event.getBriefing(), ownership.owned(), lane.clock().nowMs());
                return;
            }
            case DELIVERY, BODY_NOT_SET -> {}
        }
        wake();
    }

    /** Does what is due. Call it after {@link #wake}, and every few milliseconds. */
    public void advance(long nowMs) {
        ShardRoute shard = shard();
        if (!awake && nowMs < restsUntilMs && ownerDetector.listen(shard, nowMs)) {
            return;
        }
        boolean forwarderDown = lacksForwarder(nowMs);
        if (!lane.clock().catchingUp(nowMs)) {
            wasCutOff = shard.cutOff(nowMs);
            forwarderWasDown = forwarderDown;
        }
        digests.followLedger();
        fallback.advance(shard, digests.capacityKbps(), nowMs);
        installer.advance(
                ownership.epoch(),
                keyring.note(),
                digests.capacityKbps(),
                shard.cutOff(nowMs),
                fallback.state().holdsGate(),
                nowMs);
        // It looks at every viewer, so after a takeover the sites that nobody waits for take turns.
        boolean wanted = nowMs >= surveyAtMs || audience.hasUnsentRequests();
        if (!caughtUp
                && wanted
                && ownership.owned()
                && backlog.installed().owner().getEpoch() == ownership.epoch()) {
            caughtUp = true;
            audience.onCaughtUp(backlog.installed());
        }
        // A site that is cut off cannot know whether its budget has been cut too.
        long uplinkKbps = Math.min(digests.capacityKbps(), backlog.budgetKbps());
        if (shard.cutOff(nowMs) || backlog.delivered().loadKbps() > uplinkKbps) {
            audience.loss().onOverfull(nowMs);
        }
        if (nowMs >= surveyAtMs) {
            // However many periods a pause has swallowed, it counts as one.
            surveyAtMs += ((nowMs - surveyAtMs) / Digests.PERIOD_MS + 1) * Digests.PERIOD_MS;
            digests.survey();
            if (!ownership.owned()) {
                audience.standBy(Digests.PERIOD_MS);
            } else if (caughtUp && !keyring.isEmpty() && !forwarderDown && !shard.cutOff(nowMs)) {
                audience.run(Digests.PERIOD_MS, nowMs);
                KeyNote keys = keyHandover.due(ownership.epoch(), shard.lastOpenedMs(), nowMs);
                if (keys != null) {
                    leaderClient.tellReplicas(shard, keys, nowMs);
                }
                Attendance standby = ownerDetector.readyStandby();
                digests.setVitals(
                        standby,
                        concerns.review(
                                standby != null, ownerDetector.failures(), ownerDetector.refusedFiles(), nowMs));
            }
        }

        if (caughtUp && !forwarderDown && gate.mend() == null && flowing()) {
            audience.keepPriorities(backlog.installed(), nowMs);
        }
        audience.advance(nowMs);
        ownerDetector.advance(shard, backlog.followed(), nowMs);
        briefings.advance(ownerDetector.listeners(), ownership.clockId(), nowMs);
        // Without the table, a claim would be answered with a snapshot, which needs a mend.
        if ((tableSeen || forwarderDown)
                && nowMs - attachedMs >= attachEveryMs(nowMs)
                && leaderClient.attach(
                        shard, claimer.attach(tableSeen, keyring.revokedTokens()), keyring.kept(), attaches, nowMs)) {
            attachedMs = nowMs;
            attaches++;
        }
        if (ownership.owned()) {
            leaderClient.advance(shard, forwarderDown, nowMs);
        }
        awake = false;
        audience.tell(nowMs);
        restsUntilMs = isAtRest() ? nextChoreMs(nowMs) : 0;
    }

    /** Whether nothing is under way, so that only an event or a chore can give {@link #advance} work. */
    private boolean isAtRest() {
        return ownerDetector.isAtRest()
                && (ownership.owned() ? caughtUp && !digests.due() : !claimer.isSeizing())
                && installer.isSettled()
                && backlog.version() == backlog.installed().version()
                && backlog.trust() != TableTrust.AWAITING_STANDBY
                && gate.mend() == null
                && fallback.state() == FallbackState.NONE
                && backlog.delivered().loadKbps() <= backlog.budgetKbps()
                && backlog.budgetKbps() <= digests.capacityKbps();
    }

    private long nextChoreMs(long nowMs) {
        long attachMs = LongMath.saturatedAdd(attachedMs, attachEveryMs(nowMs));
        return Longs.min(nowMs + LONGEST_REST_MS, surveyAtMs, attachMs, briefings.nextDueMs(), audience.nextChoreMs());
    }

    @Override
    public long clockId() {
        return viewerClockId;
    }

    @Override
    public AgentAddresses whereabouts() {
        return ownerDetector;
    }

    @Override
    public @Nullable Reason obstacle(long nowMs) {
        // The silence of our own stall is no obstacle, but one that was there before the stall stands until it is
        // disproved.
        boolean catchingUp = lane.clock().catchingUp(nowMs);
        if ((shard().cutOff(nowMs) && (!catchingUp || wasCutOff))
                || shard().isUnheard(lane.clock().runningSinceMs(nowMs), nowMs)) {
            return Reason.CUT_OFF;
        }
        return lacksForwarder(nowMs) && (!catchingUp || forwarderWasDown) ? Reason.FORWARDER_DOWN : null;
    }

    @Override
    public Departures departures() {
        return backlog.installed().departures();
    }

    @Override
    public RecentRefusals refusals() {
        return backlog.installed().refusals();
    }

    @Override
    public boolean caughtUp() {
        return caughtUp;
    }

    @Override
    public boolean flowing() {
        Mend mend = gate.mend();
        // Behind a fallback's question, a request is planned on top of the answer, and need not wait for its commit.
        return installer.inStep()
                && (mend == null
                        ? fallback.notice() == null
                        : mend.getFallen() && !fallback.state().isUnderWay())
                && shard().takesRequests(lane.clock().nowMs());
    }

    @Override
    public void wake() {
        if (!awake) {
            awake = true;
            lane.wake().accept(this);
        }
    }

    private void receive(List<SiteRecord> records, long nowMs) {
        long answeredSeq = backlog.throughSeq();
        long hadVersion = backlog.version();
        for (SiteRecord record : records) {
            if (gate.receive(record, ownership.clockId()) == InstallGate.Receipt.GAP) {
                leaderClient.catchUp();
                break;
            }
        }
        if (shard().mayBeReadingBacklog(nowMs)) {
            gate.doubtCutsAfter(hadVersion);
        }
        if (backlog.throughSeq() > answeredSeq && audience.lastSeq() > answeredSeq) {
            shard().answeredAfter(Math.max(0, nowMs - audience.sentMsAfter(answeredSeq)));
        }
    }

    private void onCapacity(LinkCapacity capacity) {
        digests.onCapacity(capacity);
        installer.onCapacity(capacity);
    }

    private void onRoster(AgentRoster roster) {
        backlog.onRoster(roster);
        ownerDetector.onRoster(roster, lane.clock().nowMs());
        roster.getEntriesList()
                .forEach(entry -> observeEpoch(entry.getAttendance().getEpoch()));
    }

    private void onApplied(Applied applied) {
        if (applied.hasNote()) {
            onNote(applied.getNote(), applied.getVersion(), backlog.owner());
        }
        installer.onApplied(applied, ownership.epoch());
        observe(backlog.owner());
    }

    /** An owner that has caught up knows better than any note, and so does any agent whose table is later than the note's. */
    private void onNote(ByteString note, long tableVersion, Owner writer) {
        if (keyring.isEmpty()
                || (!caughtUp && tableVersion >= backlog.installed().version())) {
            keyring.onNote(note, ownership.owned());
            keyHandover.onForwardersNote(note.isEmpty() ? 0 : writer.getEpoch());
        }
    }

    private void onTable(Table table) {
        tableSeen = true;
        audience.addresses().onTable(table);
        audience.ports().onPorts(table.hasPorts() ? table.getPorts() : null);
        observe(table.getSnapshot().getOwner());
        observeEpoch(table.getEpoch());
        onNote(
                table.getNote(),
                table.getSnapshot().getVersion(),
                table.getSnapshot().getOwner());
        onCapacity(table.getCapacity());
        // With no owner about, as when the site is cut off, any agent that knows better mends the table, under its
        // epoch.
        installer.onTable(
                table,
                ownerDetector.ownerIsAlive() ? 0 : ownership.highestEpoch(),
                ownership.clockId(),
                keyring.note(),
                SiteFallback.leaseEndMs(shard(), lane.clock().nowMs()));
        ControllerLink adopter = offer.onTable(table.getEpoch());
        if (adopter != null) {
            adopter.send(leaderClient
                    .header(lane.clock().nowMs())
                    .setAdopt(backlog.newest().snapshot())
                    .setAdoptRestsOnDisk(backlog.trust().restsOnDisk())
                    .setKeepsCatalog(lane.controllers().keepsCatalog())
                    .setKeptKeys(keyring.kept())
                    .build());
        }
    }

    private void onInstalled(List<SiteRecord> records, boolean whole) {
        long nowMs = lane.clock().nowMs();
        audience.onInstalled(
                backlog.delivered(), records, whole, backlog.trust().restsOnDisk(), nowMs);
        fallback.onInstalled(nowMs);
        if (whole || records.stream().anyMatch(SiteRecord::hasBudget)) {
            leaderClient.reportInstalled();
        }
    }

    private void observeEpoch(long epoch) {
        observe(Owner.newBuilder().setEpoch(epoch).build());
    }

    private void observe(Owner owner) {
        boolean wasOwned = ownership.owned();
        Owner before = ownership.other();
        SiteOwnership.Turn turn = ownership.observe(owner);
        if (turn == SiteOwnership.Turn.NONE) {
            return;
        }
        long nowMs = lane.clock().nowMs();
        ownerDetector.review(nowMs);
        if (turn == SiteOwnership.Turn.GAINED || wasOwned) {
            viewerClockId = ViewerClock.id(ownership.epoch(), lane.platform().randomLong());
            audience.onNewClock();
        }
        if (turn == SiteOwnership.Turn.GAINED) {
            installer.readTable(ownership.epoch());
            digests.restart(nowMs);
            // An agent that could not read the table may never have heard of the owner before it.
            String former = owner.getFormerAddress().isEmpty() ? before.getViewerAddress() : owner.getFormerAddress();
            audience.onGained(former, nowMs);
            // An agent that restarts with a renewed certificate also counts as replacing its former self.
            boolean elsewhere = !before.getViewerAddress().equals(lane.viewerAddress());
            concerns.onGained(
                    owner.getHadSecondAgent()
                            || (elsewhere && !owner.getReplaced().isEmpty()),
                    nowMs);
            String cause = claimer.onGained();
            if (!owner.getReplaced().isEmpty()) {
                lane.log().warn(id, "taken over from " + owner.getReplaced() + ", because " + cause);
            }
        } else if (turn == SiteOwnership.Turn.LOST) {
            caughtUp = false;
            installer.standBy();
            audience.reception().onReplaced();
            leaderClient.onNewClock();
        }
        Owner other = ownership.other();
        if (!other.equals(before) && !other.getViewerAddress().equals(lane.viewerAddress())) {
            String who = other.getCertificate().isEmpty() ? "another agent" : other.getCertificate();
            lane.log().info(id, "owned by " + who + " at " + other.getViewerAddress() + "; standing by");
        }
    }

    private long attachEveryMs(long nowMs) {
        if (!ownership.owned()) {
            return Math.max(
                    claimer.everyMs(backlog.installed().size(), nowMs), lastError.isEmpty() ? 0 : KEYS_IF_DOUBTED_MS);
        }
        // Controllers on a new link may have lost what the claim hands back.
        if (shard().lastOpenedMs() > attachedMs) {
            return 0;
        }
        return keyring.doubted() ? KEYS_IF_DOUBTED_MS : KEYS_EVERY_MS + id % 1_000 * 10L;
    }

    private boolean lacksForwarder(long nowMs) {
        return lane.forwarder().down(nowMs) || installer.isShutOut();
    }

    private ShardRoute shard() {
        return lane.controllers().shardOf(id);
    }
}
