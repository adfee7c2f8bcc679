package tv.tiercast.agent.site;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.agent.gate.Backlog;
import tv.tiercast.agent.gate.Gate;
import tv.tiercast.agent.gate.Installer;
import tv.tiercast.agent.link.ControllerLink;
import tv.tiercast.agent.link.Shard;
import tv.tiercast.agent.viewer.Audience;
import tv.tiercast.agent.viewer.Keyring;
import tv.tiercast.agent.viewer.Reception;
import tv.tiercast.agent.viewer.Standing;
import tv.tiercast.agent.viewer.ViewerClock;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.viewer.Redirect;

/** One site in an agent. Events change the state of its parts, and {@link #advance} then does whatever is due. */
public final class Site implements Standing {
    private static final Logger LOG = LoggerFactory.getLogger(Site.class);
    private static final long CLAIM_EVERY_MS = 200;
    private static final long KEYS_IF_DOUBTED_MS = 1_000;
    private static final long KEYS_EVERY_MS = 30_000;

    private final int id;
    private final LaneServices lane;
    private final Claim claim;
    private final Keyring keyring;
    private final Backlog backlog;
    private final Gate gate;
    private final Installer installer;
    private final Audience audience;
    private final Digests digests;
    private final Courier courier;
    private long viewerClockId;
    private boolean tableSeen;
    private @Nullable ControllerLink adopter;
    private boolean turnCame;
    private boolean caughtUp;
    private boolean awake;
    private long surveyAtMs;
    private long attachedMs;
    private int attaches;
    private String lastError = "";

    /** The phase, from 0 to 1, is where in each period its digests fall, so that the sites of a lane take turns. */
    public Site(int id, double phase, LaneServices lane) {
        this.id = id;
        this.lane = lane;
        claim = new Claim(lane.platform()::randomLong, lane.viewerAddress());
        keyring = new Keyring(id, lane.platform()::wallMs);
        backlog = new Backlog(id);
        gate = new Gate(backlog);
        installer = new Installer(id, backlog, gate, lane.forwarder(), this::onInstalled);
        audience = new Audience(keyring, lane.ladders(), this);
        digests = new Digests(audience, backlog);
        courier = new Courier(id, claim, backlog, gate, audience, digests);
        viewerClockId = ViewerClock.id(0, lane.platform().randomLong());
        surveyAtMs = lane.clock().nowMs() + Digests.offsetMs(phase);
    }

    public Reception reception() {
        return audience.reception();
    }

    public void onControllerMessage(ControllerLink from, ToSite message) {
        long nowMs = lane.clock().nowMs();
        if (!message.getError().isEmpty() && !message.getError().equals(lastError)) {
            lastError = message.getError();
            LOG.error("Site {}: {}", id, lastError);
        }
        if (message.hasKeys()) {
            keyring.onKeys(message.getKeys());
        }
        if (message.hasSnapshot()) {
            gate.receive(message.getSnapshot());
        }
        receive(message.getRecordsList(), nowMs);
        observe(backlog.owner());
        if (message.hasFencedBy()) {
            observe(message.getFencedBy());
        }
        if (message.getWantFullDigest()) {
            digests.resendAllTo(from);
        }
        if (message.getWantSnapshot() && adopter == null && shard().isLedThrough(from)) {
            // The forwarder may know more than we do, if another agent has replaced us unnoticed.
            adopter = from;
            installer.readTable(claim.epoch());
        }
        wake();
    }

    public void onForwarderLink(boolean up) {
        installer.onLink(up, claim.epoch());
        wake();
    }

    public void onForwarderEvent(ForwarderEvent event) {
        switch (event.getBodyCase()) {
            case TABLE -> onTable(event.getTable());
            case INSTALLED -> installer.onInstalled(event.getInstalled().getVersion());
            case REJECTED -> {
                observeEpoch(event.getRejected().getEpoch());
                installer.onRejected(
                        event.getRejected(), claim.epoch(), lane.clock().nowMs());
            }
            case CAPACITY -> digests.onCapacity(event.getCapacity());
            case COUNTERS -> {
                digests.onCounters(event.getCounters());
                return;
            }
            case DELIVERY, BODY_NOT_SET -> {}
        }
        wake();
    }

    /** Does what is due. Call it after {@link #wake}, and every few milliseconds. */
    public void advance(long nowMs) {
        Shard shard = shard();
        boolean forwarderDown = lane.forwarder().down(nowMs);
        installer.advance(claim.epoch(), keyring.note(), digests.capacityKbps(), shard.cutOff(nowMs), nowMs);
        if (!caughtUp && claim.owned() && backlog.installed().owner().getEpoch() == claim.epoch()) {
            caughtUp = true;
            audience.onCaughtUp(backlog.installed());
        }
        // A site that is cut off cannot know whether its budget has been cut too.
        long uplinkKbps = Math.min(digests.capacityKbps(), backlog.budgetKbps());
        if (shard.cutOff(nowMs) || backlog.installed().loadKbps() > uplinkKbps) {
            audience.doubtUplink(nowMs);
        }
        if (nowMs >= surveyAtMs) {
            // However many periods a pause has swallowed, it counts as one.
            surveyAtMs += ((nowMs - surveyAtMs) / Digests.PERIOD_MS + 1) * Digests.PERIOD_MS;
            digests.survey();
            if (caughtUp && !keyring.isEmpty() && !forwarderDown && !shard.cutOff(nowMs)) {
                audience.run(Digests.PERIOD_MS, nowMs);
            }
        }

        audience.advance(nowMs);
        if (nowMs - attachedMs >= attachEveryMs()
                && mayAttach(forwarderDown, nowMs)
                && courier.attach(shard, claim.attach(tableSeen), attaches, nowMs)) {
            attachedMs = nowMs;
            attaches++;
        }
        if (claim.owned()) {
            courier.advance(shard, forwarderDown, nowMs);
        }
        awake = false;
        audience.tell(nowMs);
    }

    @Override
    public long clockId() {
        return viewerClockId;
    }

    @Override
    public @Nullable Redirect redirect() {
        return claim.redirect();
    }

    @Override
    public @Nullable Reason obstacle(long nowMs) {
        if (lane.clock().catchingUp(nowMs)) {
            return null;
        }
        if (shard().cutOff(nowMs)) {
            return Reason.CUT_OFF;
        }
        return lane.forwarder().down(nowMs) ? Reason.FORWARDER_DOWN : null;
    }

    @Override
    public boolean caughtUp() {
        return caughtUp;
    }

    @Override
    public boolean flowing() {
        return installer.inStep()
                && gate.mend() == null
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
        for (SiteRecord record : records) {
            if (gate.receive(record, claim.clockId()) == Gate.Receipt.GAP) {
                courier.catchUp();
                break;
            }
        }
        if (backlog.throughSeq() > answeredSeq && audience.lastSeq() > answeredSeq) {
            shard().answeredAfter(Math.max(0, nowMs - audience.sentMsAfter(answeredSeq)));
        }
    }

    private void onTable(Table table) {
        tableSeen = true;
        observe(table.getSnapshot().getOwner());
        observeEpoch(table.getEpoch());
        keyring.onNote(table.getNote());
        digests.onCapacity(table.getCapacity());
        installer.onTable(table, claim.mendingEpoch(), keyring.note());
        if (adopter != null && installer.inStep()) {
            adopter.send(courier.header(lane.clock().nowMs())
                    .setAdopt(backlog.newest().snapshot())
                    .build());
            adopter = null;
        }
    }

    private void onInstalled(List<SiteRecord> records, boolean whole) {
        audience.onInstalled(backlog.installed(), records, whole, lane.clock().nowMs());
        if (whole || records.stream().anyMatch(SiteRecord::hasBudget)) {
            courier.reportInstalled();
        }
    }

    private void observeEpoch(long epoch) {
        observe(Owner.newBuilder().setEpoch(epoch).build());
    }

    private void observe(Owner owner) {
        boolean wasOwned = claim.owned();
        Claim.Turn turn = claim.observe(owner);
        if (turn == Claim.Turn.NONE) {
            return;
        }
        if (turn == Claim.Turn.GAINED || wasOwned) {
            viewerClockId = ViewerClock.id(claim.epoch(), lane.platform().randomLong());
            audience.onNewClock();
        }
        if (turn == Claim.Turn.GAINED) {
            LOG.debug("Site {} is ours, under epoch {}", id, claim.epoch());
            installer.readTable(claim.epoch());
        } else if (turn == Claim.Turn.LOST) {
            if (wasOwned) {
                LOG.info("Site {} has a new owner, under epoch {}; standing by", id, owner.getEpoch());
            }
            caughtUp = false;
            gate.forgetMend();

            courier.onNewClock();
        }
        Redirect redirect = claim.redirect();
        if (redirect != null) {
            audience.redirectAll(redirect);
        } else if (turn == Claim.Turn.GAINED && claim.hasStoodBy()) {
            audience.redirectAll(claim.toUs());
        }
    }

    /**
     * Without the table, a claim would be answered with a snapshot, which needs a mend. Sites that another agent is
     * serving are taken one after another, so that their viewers do not all arrive at once.
     */
    private boolean mayAttach(boolean forwarderDown, long nowMs) {
        if (!turnCame && (tableSeen || forwarderDown)) {
            Ledger table = backlog.installed();
            turnCame = table.owner().getViewerAddress().equals(lane.viewerAddress())
                    || lane.takeovers().draw(table.size(), nowMs);
        }
        return turnCame;
    }

    private long attachEveryMs() {
        if (!claim.owned()) {
            return claim.hasStoodBy() || !lastError.isEmpty() ? KEYS_IF_DOUBTED_MS : CLAIM_EVERY_MS;
        }
        return keyring.doubted() ? KEYS_IF_DOUBTED_MS : KEYS_EVERY_MS + id % 1_000 * 10L;
    }

    private Shard shard() {
        return lane.controllers().shardOf(id);
    }
}
