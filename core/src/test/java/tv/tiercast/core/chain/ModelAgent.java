package tv.tiercast.core.chain;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import tv.tiercast.core.chain.SiteSteward.Role;
import tv.tiercast.core.chain.SiteWorld.Carriage;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.core.plan.Measurements;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.Survey;

/** One life of an agent's process: a real {@link SiteSteward}, its two links and its own clock. */
final class ModelAgent implements SiteWorld {
    private static final long CUT_OFF_MS = 1_500;
    private static final int RECORDS_IN_A_TURN = 8;

    private final ModelSite site;
    private final Timeline time;
    private final String name;
    private final long clockOffsetMs;
    private final Map<Long, Integer> surveyed = new HashMap<>();
    final SiteSteward steward;
    final ModelDesk desk;

    /** All that the process reads. It is held while the process is paused. */
    final Pipe inbox;

    final Pipe toForwarder;
    final Pipe forwarderEvents;
    boolean alive = true;
    boolean sendsToControllers = true;
    /** A lane that is short of its core plans no more than these, until it is given more. */
    long recordsAllowed = Long.MAX_VALUE;

    boolean hearsControllers = true;
    boolean dialsForwarder = true;
    boolean tells = true;
    long pausedSinceMs = Long.MAX_VALUE;
    long echoedMs = Long.MIN_VALUE / 2;
    OptionalLong reading = OptionalLong.empty();
    Map<String, Long> linkReadings = Map.of();
    SiteTiers found;
    int openings;

    private SiteTerms.Wanted settings;
    private Measurements measurements = new Measurements();
    private long heardMs = Long.MIN_VALUE / 2;
    private long clockId;
    private long surveys;
    private long wakeMs = Long.MAX_VALUE;
    private int recordsLeft;
    private int link;

    /** A process that has not yet read of a link's end still writes to that link. */
    private int knownLink;

    private boolean linked;
    private boolean knowsReading;

    ModelAgent(ModelSite site, String name, long clockOffsetMs) {
        this.site = site;
        this.time = site.time;
        this.name = name;
        this.clockOffsetMs = clockOffsetMs;
        steward = new SiteSteward(ModelSite.ID, this);
        desk = new ModelDesk(site);
        inbox = new Pipe(time);
        toForwarder = new Pipe(time);
        forwarderEvents = new Pipe(time);
        time.every(100, this::beat);
        time.every(500, () -> handle(this::survey));
    }

    boolean owns() {
        return alive && steward.role() == Role.OWNING;
    }

    /** Whether its pulses reach the forwarder. */
    boolean isPresent(long patienceMs) {
        return alive && linked && time.nowMs - patienceMs < pausedSinceMs;
    }

    boolean mayRefuse(long seq) {
        return site.plantedFault == ModelSite.PlantedFault.REFUSES_WHAT_WAS_PLANNED || seq > steward.plannedSeq();
    }

    void kill() {
        time.tell(this, "dies");
        alive = false;
        linked = false;
    }

    void pause(boolean paused) {
        time.tell(this, paused ? "is paused" : "wakes");
        pausedSinceMs = paused ? time.nowMs : Long.MAX_VALUE;
        inbox.hold(paused);
    }

    void reachControllers(boolean reaches) {
        time.tell(this, reaches ? "reaches the controllers" : "is cut off");
        sendsToControllers = reaches;
        hearsControllers = reaches;
    }

    /** Whatever the link still carries is lost. */
    void closeForwarderLink() {
        if (linked) {
            linked = false;
            link++;
            toForwarder.clear();
            forwarderEvents.clear();
            handle(() -> steward.onForwarderLink(false));
        }
    }

    /** Returns whether the process lives. */
    boolean handle(Runnable news) {
        inbox.add(0, () -> {
            if (alive) {
                news.run();
                advance();
            }
        });
        return alive;
    }

    /** A frame echoes a moment that is one trip older than its sending. */
    void fromControllers(LongConsumer frame) {
        long echoMs = nowMs() - site.tripMs;
        site.overWan(() -> {
            if (hearsControllers) {
                handle(() -> {
                    heardMs = nowMs();
                    echoedMs = Math.max(echoedMs, echoMs);
                    frame.accept(echoMs);
                });
            }
        });
    }

    void fromForwarder(ForwarderEvent.Builder event) {
        fromForwarder(link, event);
    }

    void fromForwarder(int onLink, ForwarderEvent.Builder event) {
        ForwarderEvent built = event.build();
        if (linked && onLink == link) {
            forwarderEvents.add(1, () -> handle(() -> steward.onForwarderEvent(built)));
        }
    }

    void onReading(OptionalLong kbps) {
        Map<String, Long> below = site.linkReadings;
        if (linked) {
            forwarderEvents.add(
                    1,
                    () -> handle(() -> {
                        reading = kbps;
                        linkReadings = below;
                        knowsReading = true;
                    }));
        }
    }

    private boolean beat() {
        SiteTerms.Wanted newest =
                settings != null && settings.catalog().version() >= site.catalog.version() ? settings : site.settings();
        fromControllers(echoMs -> {
            if (settings == null
                    || settings.catalog().version() < newest.catalog().version()) {
                settings = newest;
            }
        });
        if (alive && !linked && dialsForwarder && site.forwarder.up && pausedSinceMs == Long.MAX_VALUE) {
            linked = true;
            int opened = link;
            handle(() -> {
                knownLink = opened;
                steward.onForwarderLink(true);
            });
            onReading(site.reading);
        }
        return alive;
    }

    private void survey() {
        Chain chain = steward.chain();
        if (chain == null || !site.viewersReport) {
            return;
        }
        Survey.Builder listing = Survey.newBuilder()
                .setFull(surveyed.isEmpty())
                .setSurveyedVersion(chain.base().version())
                .setOldestMeasurementMs(nowMs() - site.reportAgeMs);
        for (ModelViewer viewer : site.viewers) {
            if (!Integer.valueOf(viewer.link).equals(surveyed.put(viewer.id, viewer.link))) {
                listing.addViewer(viewer.id).addLink(viewer.link);
            }
        }
        measurements.accept(clockId, listing.build());
    }

    private void advance() {
        recordsLeft = RECORDS_IN_A_TURN;
        steward.advance();
        Ledger told = steward.tellable();
        if (site.plantedFault == ModelSite.PlantedFault.TELLS_WHAT_IS_PLANNED && steward.chain() != null) {
            told = steward.chain().end();
        }
        if (told != null && tells) {
            site.tell(told);
        }
        long dueMs = steward.dueAtMs();
        if (dueMs < wakeMs || wakeMs <= nowMs()) {
            wakeMs = dueMs == Long.MAX_VALUE ? dueMs : Math.max(dueMs, nowMs() + 1);
            if (wakeMs != Long.MAX_VALUE) {
                time.after(wakeMs - nowMs(), () -> handle(() -> {}));
            }
        }
    }

    /** What its site time was at a moment of the simulation's. */
    long siteMs(long simulatedMs) {
        return simulatedMs + clockOffsetMs;
    }

    @Override
    public long nowMs() {
        return siteMs(time.nowMs);
    }

    @Override
    public long wallMs() {
        return site.wallMs();
    }

    @Override
    public Surroundings surroundings() {
        boolean ownerAbsent = site.agents.stream().noneMatch(other -> other != this && other.isServing(100));
        long leaseAgeMs = nowMs() - echoedMs;
        return new Surroundings(
                nowMs() - heardMs,
                site.plantedFault == ModelSite.PlantedFault.NEVER_ENDS_ITS_LEASE ? 0 : leaseAgeMs,
                leaseAgeMs > CUT_OFF_MS,
                false,
                site.forwarder.syncMs > 400,
                ownerAbsent,
                site.witnesses.stream().anyMatch(other -> other != this && !other.hasHandedBack()));
    }

    private boolean hasHandedBack() {
        return alive && linked && knownLink == link && steward.hasHandedBack();
    }

    boolean isServing(long patienceMs) {
        return isPresent(patienceMs) && steward.role() != Role.STANDING_BY;
    }

    @Override
    public SiteTerms.Wanted settings() {
        return settings;
    }

    @Override
    public Budget withOwnFacts(Budget budget) {
        return budget;
    }

    @Override
    public ByteString note() {
        return ByteString.copyFromUtf8(name + " after " + surveys / 8);
    }

    @Override
    public long claimEveryMs(boolean tableRead) {
        return tableRead ? patienceMs(0) : Long.MAX_VALUE;
    }

    @Override
    public void onGranted(Owner owner) {}

    @Override
    public void onCutSent(Ledger cut) {}

    @Override
    public void onExpired() {}

    @Override
    public void onOpening(Budget logged, Ledger table, boolean mayBeBehind) {}

    @Override
    public Budget withReading(Budget budget, boolean confirmedOnly) {
        if (!knowsReading) {
            return budget;
        }
        return LinkBudgets.changed(
                Budgets.withLinkShare(Budgets.withLink(budget, reading), site.readingShare),
                (link, own) -> linkReadings.containsKey(link.getName())
                        ? Budgets.withLink(own, OptionalLong.of(linkReadings.get(link.getName())))
                        : own);
    }

    @Override
    public SiteTiers foundTiers() {
        return found;
    }

    @Override
    public Measurements measurements() {
        return measurements;
    }

    @Override
    public List<SiteRequest> requestsAfter(long seq) {
        return desk.after(seq, nowMs());
    }

    @Override
    public boolean hasTimeToPlan() {
        boolean hasTime = recordsLeft-- > 0 && recordsAllowed > 0;
        recordsAllowed -= hasTime ? 1 : 0;
        return hasTime;
    }

    @Override
    public Owner newOwner() {
        clockId = ++site.clockIds;
        measurements = new Measurements();
        surveyed.clear();
        return Owner.newBuilder().setClockId(clockId).setViewerAddress(name).build();
    }

    @Override
    public long patienceMs(int bytes) {
        return 50 + 4 * site.tripMs;
    }

    @Override
    public long forwarderUs(long siteMs) {
        return (siteMs - clockOffsetMs) * 1_000;
    }

    @Override
    public void send(SiteClaim claim) {
        if (sendsToControllers) {
            site.overWan(() -> site.shard.onClaim(this, claim));
        }
    }

    @Override
    public void send(SiteAppend append, Carriage carriage, boolean repeat) {
        site.judge.onWritten(append);
        if (sendsToControllers) {
            site.overWan(() -> site.shard.onAppend(this, append));
        }
    }

    @Override
    public void send(ForwarderCall call) {
        site.judge.onSent(this, call.getInstall());
        int onLink = knownLink;
        if (linked && onLink == link) {
            toForwarder.add(1, () -> site.forwarder.onCall(this, onLink, call));
        }
    }

    @Override
    public void onOpened(Ledger opened) {
        openings++;
        desk.onOpened();
    }

    @Override
    public void onDelivered(List<SiteRecord> records) {
        desk.onDelivered(steward.chain().base());
    }

    @Override
    public String toString() {
        return name;
    }
}
