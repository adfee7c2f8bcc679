package tv.tiercast.agent.site;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.forwarder.Counters;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.KeyNote;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.standby.AgentRoster;
import tv.tiercast.protocol.standby.Attendance;

/**
 * One site in an agent: its viewers, its keys, and its standing among the site's other agents. Events change the state of its
 * parts, and {@link #advance} then does whatever is due. {@link SiteRecords} sees to its chain.
 */
public final class AgentSite implements Standing {
    /** Each period begins with a survey of every viewer. */
    static final long PERIOD_MS = SiteProtocol.SUMMARY_MS;

    private static final Logger LOG = LoggerFactory.getLogger(AgentSite.class);

    /** A lane's sites share this many moments in a period. Each frame wakes a thread on every replica. */
    private static final int SLOTS = 10;

    private static final long KEYS_IF_DOUBTED_MS = 1_000;
    private static final long KEYS_EVERY_MS = 30_000;

    /** Chores that are in no hurry, such as briefs and priorities, wait this long at most at a site at rest. */
    private static final long LONGEST_REST_MS = 100;

    final int id;

    /** It differs after a restart of the agent, or of this site within it. */
    final long incarnation;

    final LaneServices lane;
    final SiteOwnership ownership;
    final OwnerFailureDetector ownerDetector;
    final OwnershipClaimer claimer;
    final Keyring keyring;
    final Audience audience;
    final Briefings briefings;
    final SiteLinks link = new SiteLinks(this::delivered);
    final SiteVitals vitals = new SiteVitals();

    final FigureReports figures;
    final SiteRecords records;

    private final KeyHandover keyHandover;
    private final SiteConcerns concerns;

    private long viewerClockId;
    private boolean caughtUp;
    private boolean wasCutOff;
    private boolean forwarderWasDown;
    private boolean awake;
    private long restsUntilMs;
    private long surveyAtMs;
    private String lastError = "";

    /** The phase, from 0 to 1, is where in each period the site is surveyed. */
    AgentSite(int id, double phase, LaneServices lane, SiteFailure failure) {
        this.id = id;
        this.lane = lane;
        incarnation = lane.id() + failure.count();
        ownership = new SiteOwnership(lane.platform()::randomLong);
        ownerDetector = new OwnerFailureDetector(id, ownership, lane, failure);
        keyring = new Keyring(id, lane.clock()::wallMs);
        keyHandover = new KeyHandover(keyring);
        audience = new Audience(id, keyring, lane.viewers(), this);
        briefings = new Briefings(id, audience, lane.forwarder());
        claimer = new OwnershipClaimer(ownership, ownerDetector, briefings, lane, failure.count() == 0);
        figures = new FigureReports(this, id);
        records = new SiteRecords(this);
        concerns = new SiteConcerns(id, audience, lane.controllers(), lane.log());
        viewerClockId = ViewerClock.id(0, lane.platform().randomLong());
        int slot = (int) (phase * SLOTS);
        surveyAtMs = lane.clock().nowMs() / PERIOD_MS * PERIOD_MS + slot * PERIOD_MS / SLOTS;
    }

    /** What viewers hold. */
    public Ledger delivered() {
        return records.delivered();
    }

    @Override
    public boolean flowing() {
        return records.isOpen() && shard().takesRequests(lane.clock().nowMs());
    }

    @Override
    public long lastSeqAllowed() {
        return records.lastSeqAllowed();
    }

    public int id() {
        return id;
    }

    /** Tells the site's other agents that this one neither owns it nor can take it for now. */
    void stepBack() {
        ownerDetector.stepBack(lane.clock().nowMs());
    }

    /** Whether it owns the site, and has viewers left to describe to a new standby. */
    public boolean isBriefing() {
        return audience.briefs().isInRound();
    }

    /** That of the cluster to which the site belongs, if it is known to belong to any. */
    public OptionalLong founding() {
        return keyring.founding();
    }

    public ViewerMessageHandler reception() {
        return audience.reception();
    }

    public void onControllerMessage(ControllerLink from, ToSite message) {
        long nowMs = lane.clock().nowMs();
        if (!message.getError().isEmpty() && !message.getError().equals(lastError)) {
            lastError = message.getError();
            LOG.error("Site {}: {}", id, lastError);
        } else if (message.getEntry().hasConfig()) {
            lastError = "";
        }
        if (message.hasKeys()) {
            keyring.onKeys(message.getKeys(), shard().isLedThrough(from), nowMs);
        }
        if (message.hasKeyNote()) {
            keyHandover.onInherited(message.getKeyNote());
        }
        if (message.hasPorts()) {
            lane.forwarder().carry(message.getPorts());
        }
        if (message.getWantPorts()) {
            from.send(FromSite.newBuilder()
                    .setSite(id)
                    .setPorts(lane.forwarder().portsOf(id))
                    .build());
        }
        records.take(from, message, nowMs);
        wake();
    }

    public void onForwarderLink(boolean up) {
        ownerDetector.onRoster(null, lane.clock().nowMs());
        audience.passedReports().forget();
        records.takeForwarderLink(up);
        wake();
    }

    public void onForwarderEvent(ForwarderEvent event) {
        long nowMs = lane.clock().nowMs();
        if (event.hasLeftOut() || event.hasTable()) {
            audience.onLeftOut(event.getLeftOut().getViewersList());
        }
        switch (event.getBodyCase()) {
            case TABLE -> onTable(event.getTable());
            case REJECTED -> observeEpoch(event.getRejected().getEpoch());
            case CAPACITY -> {
                link.onCapacity(event.getCapacity());
                figures.timeCut();
            }
            case COUNTERS -> onCounters(event.getCounters());
            case LOSS -> audience.loss().onMeasured(event.getLoss(), nowMs);
            case TIERS -> vitals.onTiers(event.getTiers());
            case ROSTER -> onRoster(event.getRoster(), nowMs);
            case APPLIED -> restsUntilMs = 0;
            case BRIEFING -> briefings.take(event.getBriefing(), ownership.owned(), nowMs);
            case INSTALLED, DELIVERY, INFERRED, RELAY_ORDERS, BODY_NOT_SET -> {}
        }
        records.take(event, nowMs);
        if (event.hasInstalled() || event.hasApplied()) {
            figures.timeCut();
        }
        boolean routine = event.hasCounters() || event.hasLoss() || event.hasApplied() || event.hasBriefing();
        if (!routine) {
            wake();
        }
    }

    /** Does what is due. Call it after {@link #wake}, and every few milliseconds. */
    public void advance(long nowMs) {
        ShardRoute shard = shard();
        if (!awake && nowMs < restsUntilMs && ownerDetector.listen(shard, nowMs)) {
            return;
        }
        boolean forwarderDown = lacksForwarder(nowMs);
        if (!lane.clock().catchingUp(nowMs)) {
            wasCutOff = shard.cutOff(nowMs) && (wasCutOff || !shard.contact().awaitsFirstAnswer(nowMs));
            forwarderWasDown = forwarderDown;
        }
        long dueMs = records.work(shard, forwarderDown, nowMs);
        awake = false;
        audience.tell(nowMs);
        restsUntilMs = ownerDetector.isAtRest()
                ? Longs.min(dueMs, nowMs + LONGEST_REST_MS, surveyAtMs, briefings.nextDueMs(), audience.nextChoreMs())
                : 0;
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
        if ((shard().cutOff(nowMs)
                        && (wasCutOff || !(catchingUp || shard().contact().awaitsFirstAnswer(nowMs))))
                || shard().contact().isUnheard(lane.clock().runningSinceMs(nowMs), nowMs)) {
            return Reason.CUT_OFF;
        }
        return lacksForwarder(nowMs) && (!catchingUp || forwarderWasDown) ? Reason.FORWARDER_DOWN : null;
    }

    @Override
    public Departures departures() {
        return delivered().departures();
    }

    @Override
    public RecentRefusals refusals() {
        return delivered().refusals();
    }

    /** Another agent has been granted the site, and its table has not come yet. */
    public boolean knowsOnlyOfALaterEpoch() {
        return !ownership.owned()
                && ownership.highestEpoch() > delivered().owner().getEpoch();
    }

    /** After a stall it goes on asking, since it must soon know again how long an answer usually takes. */
    public boolean standsByAWellOwner() {
        return !ownership.owned() && ownerDetector.isAtRest() && !ownerDetector.haveOwnLinksStalled();
    }

    public boolean standsByALivingOwner() {
        return !ownership.owned() && ownerDetector.ownerIsAlive();
    }

    public boolean mayHaveASuccessor() {
        return ownership.owned() && ownerDetector.hasColleagues();
    }

    @Override
    public boolean caughtUp() {
        return caughtUp;
    }

    @Override
    public boolean doubtsTable() {
        return records.isDoubted();
    }

    @Override
    public void wake() {
        if (!awake) {
            awake = true;
            lane.wake().accept(this);
        }
    }

    /**
     * Call it once this ledger has all that earlier owners asked for. It looks at every viewer, so after a takeover the sites
     * that nobody waits for take turns.
     */
    void catchUpIfWanted(Ledger ledger, long nowMs) {
        if (!caughtUp && (nowMs >= surveyAtMs || audience.hasUnsentRequests())) {
            caughtUp = true;
            audience.onCaughtUp(ledger, nowMs);
        }
    }

    /**
     * Returns whether a new period has begun.
     *
     * @param connected the site has its forwarder and its controllers, so that viewers' silence counts
     */
    boolean countPeriod(boolean connected, long nowMs) {
        if (nowMs < surveyAtMs) {
            return false;
        }
        // However many periods a pause has swallowed, it counts as one.
        surveyAtMs += ((nowMs - surveyAtMs) / PERIOD_MS + 1) * PERIOD_MS;
        link.onPeriod();
        audience.loss().onPeriod(delivered(), PERIOD_MS, nowMs);
        vitals.onDamage(audience.loss().damage().totals(ownership.epoch()));
        vitals.onStalls(concerns.reviewStalls(ownership.owned() ? records.stalls.concerns(nowMs) : List.of()));
        audience.passedReports().dropExpired(nowMs);
        if (!ownership.owned()) {
            audience.standBy(PERIOD_MS);
            if (!ownerDetector.ownerIsAlive()) {
                audience.passedReports().passAllOn(nowMs);
            }
        } else if (caughtUp && !keyring.isEmpty() && connected) {
            audience.run(PERIOD_MS, nowMs);
            figures.onPeriod();
            KeyNote keys = keyHandover.due(ownership.epoch(), shard().lastOpenedMs(), nowMs);
            if (keys != null) {
                records.passOn(keys, nowMs);
            }
            Attendance standby = ownerDetector.readyStandby();
            vitals.onPeriod(
                    standby,
                    concerns.review(standby != null, ownerDetector.failures(), ownerDetector.refusedFiles(), nowMs));
        }
        return true;
    }

    /** Moves requests along, and keeps the site's other agents informed. */
    void serveViewers(Ledger table, boolean mayRank, long nowMs) {
        boolean canRecord = caughtUp && mayRank && flowing();
        if (canRecord) {
            audience.keepPriorities(table, nowMs);
        }
        if (keyring.unrecorded.advance(canRecord, nowMs) && ownerDetector.standsIn(nowMs)) {
            records.saveNote(); // an owner does that by itself
        }
        audience.advance(nowMs);
        ownerDetector.advance(shard(), records.hasHandedBack(), nowMs);
        briefings.advance(ownerDetector.listeners(), nowMs);
        briefings.passReports(ownerDetector.hasColleagues(), nowMs);
    }

    /** How often to ask for the site, while another agent has it or none. */
    long claimEveryMs(long nowMs) {
        return Math.max(claimer.everyMs(delivered().size(), nowMs), lastError.isEmpty() ? 0 : KEYS_IF_DOUBTED_MS);
    }

    long keysEveryMs() {
        return ownership.owned() && keyring.doubted() ? KEYS_IF_DOUBTED_MS : KEYS_EVERY_MS + id % 1_000 * 10L;
    }

    /** An owner that has caught up knows better than any note, and so does any agent whose table is later than the note's. */
    void onNote(ByteString note, long version, Owner writer) {
        claimer.leftForwarder.onNote(ownership.owned() ? ByteString.EMPTY : note);
        if (keyring.isEmpty() || (!caughtUp && version >= records.tableVersion())) {
            keyring.onNote(note, ownership.owned());
            keyHandover.onForwardersNote(note.isEmpty() ? 0 : writer.getEpoch());
        }
    }

    boolean lacksForwarder(long nowMs) {
        return lane.forwarder().down(nowMs) || records.isShutOut();
    }

    public long controllersLastWordMs() {
        return shard().contact().lastWordMs();
    }

    ShardRoute shard() {
        return lane.controllers().shardOf(id);
    }

    /** Only a grant makes this agent the owner. Other news of its own epoch may come first, or be from an earlier tenure. */
    void observe(Owner owner) {
        if (!records.onOwner(owner)) {
            follow(owner);
        }
    }

    void onGranted(Owner owner) {
        ownership.claimUnder(owner.getClockId());
        follow(owner);
    }

    private void follow(Owner owner) {
        boolean wasOwned = ownership.owned();
        Owner before = ownership.other();
        SiteOwnership.Turn turn = ownership.observe(owner);
        if (turn == SiteOwnership.Turn.NONE) {
            return;
        }
        long nowMs = lane.clock().nowMs();
        ownerDetector.review(nowMs);
        if (wasOwned != ownership.owned()) {
            viewerClockId = ViewerClock.id(ownership.epoch(), lane.platform().randomLong());
            audience.onNewClock();
        }
        records.onTurn();
        if (turn == SiteOwnership.Turn.GAINED) {
            onGained(owner, before, nowMs);
        } else if (turn == SiteOwnership.Turn.LOST) {
            caughtUp = false;
            audience.passedReports().passAllOn(nowMs);
        }
        Owner other = ownership.other();
        if (!other.equals(before) && !other.getViewerAddress().equals(lane.viewerAddress())) {
            String who = other.getCertificate().isEmpty() ? "another agent" : other.getCertificate();
            lane.log().info(id, "owned by " + who + " at " + other.getViewerAddress() + "; standing by");
        }
    }

    private void onGained(Owner owner, Owner before, long nowMs) {
        vitals.restart();
        audience.loss().damage().onOwned();
        // An agent that could not read the table may never have heard of the owner before it.
        String former = owner.getFormerAddress().isEmpty() ? before.getViewerAddress() : owner.getFormerAddress();
        audience.onGained(former, nowMs);
        // An agent that restarts with a renewed certificate also counts as replacing its former self.
        boolean elsewhere = !before.getViewerAddress().equals(lane.viewerAddress());
        concerns.onGained(
                owner.getHadSecondAgent() || (elsewhere && !owner.getReplaced().isEmpty()), nowMs);
        String cause = claimer.onGained();
        if (!owner.getReplaced().isEmpty()) {
            lane.log().warn(id, "taken over from " + owner.getReplaced() + ", because " + cause);
        }
    }

    private void onTable(Table table) {
        audience.addresses().onTable(table);
        audience.ports().onPorts(table.hasPorts() ? table.getPorts() : null);
        observe(table.getSnapshot().getOwner());
        observeEpoch(table.getEpoch());
        onNote(
                table.getNote(),
                table.getSnapshot().getVersion(),
                table.getSnapshot().getOwner());
        link.onCapacity(table.getCapacity());
    }

    private void onCounters(Counters counters) {
        vitals.onCounters(counters);
        if (counters.hasPorts()) {
            audience.ports().onPorts(counters.getPorts());
        }
        audience.loss().onCounters(counters);
    }

    private void onRoster(AgentRoster roster, long nowMs) {
        ownerDetector.onRoster(roster, nowMs);
        roster.getEntriesList()
                .forEach(entry -> observeEpoch(entry.getAttendance().getEpoch()));
    }

    private void observeEpoch(long epoch) {
        observe(Owner.newBuilder().setEpoch(epoch).build());
    }
}
