package tv.tiercast.lab.audience;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.BranchReading;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.checker.history.Uplink;
import tv.tiercast.client.KnownAgents;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.lab.population.LastMileEvents;
import tv.tiercast.lab.population.ViewerProfile;
import tv.tiercast.lab.scenario.Action;
import tv.tiercast.lab.summary.DeliveryTable;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.forwarder.UplinkPath;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Network;

/** One site as the lab plays it: its viewers, what its forwarder delivers to them, and its true uplink. */
final class SimSite {
    private static final long SHOW_LOSS_EVERY_US = 100_000;

    final AudienceLane lane;
    final int number;
    final AgentPort port;
    final ForwarderWatch watch;
    final DeliveryTable table = new DeliveryTable();
    final TrueUplink uplink;
    /** By device. */
    final LastMileEvents[] lastMile;

    FeedLosses feedLosses = FeedLosses.NONE;
    private SiteTiers tiers = SiteTiers.getDefaultInstance();

    /** What comes with a newcomer's ticket: where the site's viewers were last sent. */
    KnownAgents agents;

    private final SiteKey key;
    private @Nullable BoxWitness boxes;
    private final int firstAudience;
    /** By index; null once a viewer has gone. */
    private final List<@Nullable SimViewer> viewers;

    private final DeliveryTable.Observer observer = this::onHolding;
    private long lastIssuedUs = ViewerProfile.FIRST_TICKET.getIssuedUs();
    private boolean watched;
    private boolean followsOverload;
    private boolean hidesLoss;
    private long lastExpiryS = Instant.parse("2100-01-01T00:00:00Z").getEpochSecond();

    SimSite(AudienceLane lane, int number, SiteKey key, AgentPort port, ForwarderWatch watch) {
        this.lane = lane;
        this.number = number;
        this.key = key;
        this.port = port;
        this.agents = port.agents();
        this.watch = watch;
        this.uplink = new TrueUplink(lane.population.uplinkKbps(number), table);
        this.firstAudience = lane.population.viewerCount(number);
        this.viewers = new ArrayList<>(firstAudience);
        this.lastMile = new LastMileEvents[lane.population.lineup().deviceCount()];
        Arrays.fill(lastMile, LastMileEvents.NONE);
    }

    void begin() {
        lane.gauges.viewers += firstAudience;
        recordUplink(lane.pacer.nowUs());
    }

    void witnessBoxes(Network network, Loop loop) {
        boxes = new BoxWitness(this, network, loop);
    }

    boolean awaitsFirstAudience() {
        return viewers.size() < firstAudience;
    }

    void joinNextOfFirstAudience() {
        add(nextProfile()).arrive(lane.pacer.nowUs(), true);
    }

    /** Who would come next. */
    ViewerProfile nextProfile() {
        return lane.population.viewer(number, viewers.size());
    }

    /** @param profile {@link #nextProfile}, perhaps with another priority or channel */
    SimViewer arrive(ViewerProfile profile, long dueUs) {
        SimViewer viewer = add(profile);
        lane.gauges.viewers++;
        viewer.arrive(dueUs, false);
        return viewer;
    }

    @Nullable
    SimViewer viewer(long id) {
        int index = ViewerProfile.indexOf(id);
        return ViewerProfile.siteOf(id) == number && index >= 0 && index < viewers.size() ? viewers.get(index) : null;
    }

    /** With those who are leaving. */
    Stream<SimViewer> viewers() {
        return viewers.stream().filter(Objects::nonNull);
    }

    void forget(long id) {
        viewers.set(ViewerProfile.indexOf(id), null);
    }

    void changeUplink(BudgetSchedule.Step step, long dueUs) {
        if (!step.link().isEmpty()) {
            changeBranch(step, dueUs);
            return;
        }
        uplink.apply(step, dueUs);
        followOverload();
        recordUplink(dueUs);
        showPath();
    }

    /** A link below the uplink loses no packets in the lab. */
    private void changeBranch(BudgetSchedule.Step step, long dueUs) {
        if (step.by() == Action.Budget.By.LINK) {
            BranchReading.Builder reading =
                    BranchReading.newBuilder().setLink(step.link()).setDueUs(dueUs);
            step.kbps().ifPresent(reading::setKbps);
            record(event().setBranch(reading));
        }
    }

    DatagramKey keyFor(ByteString claims) {
        return DatagramKey.of(key.secretFor(claims));
    }

    void encode(SiteTiers next) {
        tiers = next;
        record(event().setTiers(next));
        watch.showTiers(number, next);
    }

    boolean isStopped(int channel, int kbps) {
        return tiers.getDeadCount() > 0 && tiers.getDeadList().contains(TierFacts.dead(channel, kbps));
    }

    void lose(FeedLosses losses) {
        feedLosses = losses;
        hidesLoss = true;
        showLoss();
        showPath();
    }

    /** From this, byte counters infer a reading as a bridge would from its packets. */
    private void showPath() {
        if (hidesLoss) {
            UplinkPath path = UplinkPath.newBuilder()
                    .setKbps(uplink.capacityKbps())
                    .setFeedLoss(feedLosses.asMeasured(0))
                    .build();
            record(event().setPath(path));
            watch.showPath(number, path);
        }
    }

    /** A real forwarder would count what an overfull uplink drops, even before its site has heard of the cut. */
    private void followOverload() {
        long nowUs = lane.pacer.nowUs();
        if (!followsOverload && uplink.overloadedBefore(nowUs)) {
            followsOverload = true;
            lane.pacer.at(nowUs + SHOW_LOSS_EVERY_US, () -> {
                followsOverload = false;
                followOverload();
                showLoss();
            });
        }
    }

    private void showLoss() {
        double dropped = followsOverload ? uplink.worstLossBefore(lane.pacer.nowUs()) : 0;
        watch.showLoss(number, feedLosses.asMeasured(dropped));
    }

    void onForwarder(boolean up) {
        record(event().setForwarderUp(up));
    }

    void onDelivery(Delivery delivery) {
        table.apply(delivery, observer);
        uplink.onLoadOrCapacity(lane.pacer.nowUs());
        followOverload();
        record(event().setDelivery(delivery));
        if (!watched) {
            watched = true;
            lane.coldStart.onWatched();
        }
    }

    SiteEvent.Builder event() {
        return SiteEvent.newBuilder().setSite(number);
    }

    void record(SiteEvent.Builder event) {
        lane.record(event);
    }

    /** Each outlasts the one before it, and the run. */
    Ticket renewedTicket(long id, Priority priority) {
        return ticket(
                id,
                priority,
                TicketTerm.newBuilder()
                        .setIssuedUs(++lastIssuedUs)
                        .setExpiresS(++lastExpiryS)
                        .build());
    }

    private Ticket ticket(long id, Priority priority, TicketTerm term) {
        return key.issue(id, priority, term, lane.population.port(id), lane.population.packages(priority));
    }

    private SimViewer add(ViewerProfile profile) {
        SimViewer viewer =
                new SimViewer(this, profile, ticket(profile.id(), profile.priority(), ViewerProfile.FIRST_TICKET));
        viewers.add(viewer);
        return viewer;
    }

    private void onHolding(long id, Holding before, Holding after) {
        SimViewer viewer = viewer(id);
        if (viewer == null) {
            if (boxes != null && DeliveryTable.isMove(before, after)) {
                boxes.onMove(id, after.getNumber());
            }
            return;
        }
        viewer.hold(after.getChannel(), after.getKbps());
        if (DeliveryTable.isMove(before, after)) {
            lane.gauges.moves++;
            boolean forBudget = after.getReason() == Reason.BUDGET || after.getReason() == Reason.PRIORITY;
            if (!forBudget || after.getKbps() > before.getKbps()) {
                viewer.recordRecentReports(after.getNumber());
            }
        }
    }

    private void recordUplink(long dueUs) {
        Uplink.Builder change =
                Uplink.newBuilder().setKbps(uplink.capacityKbps()).setDueUs(dueUs);
        uplink.readingKbps().ifPresent(change::setReadingKbps);
        record(event().setUplink(change));
    }
}
