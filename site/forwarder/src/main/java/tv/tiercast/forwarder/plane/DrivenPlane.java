package tv.tiercast.forwarder.plane;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.forwarder.plane.SwitchDriver.Order;
import tv.tiercast.forwarder.plane.SwitchDriver.Result;
import tv.tiercast.forwarder.plane.SwitchSeats.Layout;
import tv.tiercast.protocol.forwarder.LeftOut;
import tv.tiercast.protocol.forwarder.LinePackages;
import tv.tiercast.protocol.forwarder.MeasuredLoss;
import tv.tiercast.protocol.forwarder.PortList;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.runtime.Loop;

/**
 * Steers other equipment through a {@link SwitchDriver}. Changes gather while an order is under way, and nothing is
 * confirmed until the driver has said that it is done. After a failure the switch may hold anything, so it is told all again.
 * A switch that keeps refusing the table gets as much of it as it will take, so that no cut waits for room.
 */
public final class DrivenPlane implements DataPlane {
    private static final Logger LOG = LoggerFactory.getLogger(DrivenPlane.class);

    /** This mends a switch that has restarted, or that somebody has changed. */
    private static final long WHOLE_EVERY_US = 30_000_000;

    /** A driver may need some time for each leave, and has 10 s for an order. */
    private static final int MOST_SUSPECTS_PER_ORDER = 16;

    /** A refusal must have lasted for so many tries, a second apart, before it costs a picture at a site within its limit. */
    private static final int TRIES_BEFORE_DARKENING = 4;

    private static final long REFIT_EVERY_US = 5_000_000;
    private static final long PROMPT_US = 200_000;
    private static final long SLOW_US = 2_000_000;
    private static final long LOG_EVERY_US = 30_000_000;
    private static final long REFUSAL_ALARMS_US = 30_000_000;

    private record Confirmation(long changes, Runnable send) {}

    private record Trial(List<Change> changes, LongSupplier mostKbps, Consumer<Verdict> then) {}

    private final SwitchDriver driver;
    private final Supplier<Map<Long, String>> table;
    private final Loop loop;
    private final LongSupplier clockUs;
    private final DrivenUplink uplink;
    private final ByteCounters counted = new ByteCounters();
    private final SwitchSeats seats = new SwitchSeats();
    private final Queue<Confirmation> waiting = new ArrayDeque<>();

    /** A switch that has restarted has forgotten its joins, but the one upstream has not. */
    private final Set<Flow> mayBeJoined = new HashSet<>();

    private final Set<Flow> catalogued = new HashSet<>();

    /** Groups that an earlier forwarder may have left joined, the likeliest first. */
    private final Set<Flow> suspects = new LinkedHashSet<>();

    private Map<Long, Feed> recalled = Map.of();
    private Set<Integer> recalledChannels = Set.of();
    private int suspectsPerOrder = MOST_SUSPECTS_PER_ORDER;
    private Supplier<Collection<Feed>> allTiers = List::of;
    private Map<Long, String> listed = Map.of();
    private @Nullable Set<String> present;

    private PortList portList = PortList.getDefaultInstance();
    private PackagedPorts packages = new PackagedPorts(List::of);
    private boolean hasTable;
    private boolean awaitsTable;
    private long limitKbps;

    /** The start counts as one, so that no agent is served before the driver has answered. */
    private long changes = 1;

    private long doneChanges;
    private Layout done = Layout.EMPTY;
    private boolean underWay;
    private boolean answering;
    private long sentUs;
    private long loggedUs;
    private long wholeDueUs = Long.MIN_VALUE;
    private @Nullable String error;
    /** How often in a row the driver has failed the table, without hanging. */
    private int strikes;

    private boolean answersProbes;
    private LeftOut leftOut = LeftOut.getDefaultInstance();
    private long fittedUs;
    private @Nullable Trial nextTrial;
    private @Nullable String refusal;
    private long refusedUs;

    public DrivenPlane(SwitchDriver driver, Supplier<Map<Long, String>> table, Loop loop, LongSupplier clockUs) {
        this(driver, null, table, loop, clockUs);
    }

    /** The leave time and the table of ports are those of a {@link MulticastPlane}. */
    public DrivenPlane(
            SwitchDriver driver,
            @Nullable Duration statedLeaveTime,
            Supplier<Map<Long, String>> table,
            Loop loop,
            LongSupplier clockUs) {
        uplink = new DrivenUplink(statedLeaveTime, loop, clockUs, this::proceed);
        this.driver = driver;
        this.table = table;
        this.loop = loop;
        this.clockUs = clockUs;
        listed = table.get();
        followPorts();
        loop.every(1, SECONDS, this::tend);
    }

    /** A forwarder without a table leaves the switch as it found it, so that pictures outlive a lost disk. */
    @Override
    public void deliver(Holdings holdings, LongList viewers, long nowUs) {
        if (!holdings.isKnown()) {
            return;
        }
        if (!hasTable) {
            changes++;
            readPorts(); // an agent may just have brought them
        }
        hasTable = true;
        limitKbps = holdings.limitKbps();
        uplink.setRoom(holdings.roomKbps() + holdings.idleKbps());
        for (int i = 0; i < viewers.size(); i++) {
            changes += seats.put(viewers.getLong(i), holdings.seat(viewers.getLong(i))) ? 1 : 0;
        }
        sendChanges();
    }

    /** The last forwarder may have saved a change that its driver never made. */
    @Override
    public void recall(Supplier<Map<Long, Feed>> reloaded) {
        awaitsTable = true;
        recalled = reloaded.get();
        Collection<Feed> feeds = recalled.values();
        uplink.recall(feeds);
        recalledChannels = feeds.stream().map(Feed::channel).collect(Collectors.toSet());
        feeds.stream().filter(feed -> feed.kbps() > 0).forEach(feed -> mayBeJoined.add(feed.flow()));
    }

    @Override
    public void readAllTiers(Supplier<Collection<Feed>> tiers) {
        allTiers = tiers;
        uplink.readAllTiers(tiers);
    }

    @Override
    public void tryOut(List<Change> wanted, LongSupplier mostKbps, Consumer<Verdict> then) {
        if (!hasTable) {
            then.accept(Verdict.TAKEN); // they go with the first whole order
            return;
        }
        nextTrial = new Trial(wanted, mostKbps, then);
        sendChanges();
    }

    @Override
    public LeftOut leftOut() {
        return leftOut;
    }

    @Override
    public boolean mayLackRecalled() {
        return awaitsTable || (!recalled.isEmpty() && !uplink.hasCaughtUp());
    }

    @Override
    public Executor confirmer() {
        return send -> {
            waiting.add(new Confirmation(changes, send));
            proceed();
        };
    }

    /** Nothing would end a handoff on such a switch if the forwarder stopped, so every move is a swap. */
    @Override
    public long handoffUs() {
        return 0;
    }

    @Override
    public long sentBytes(long nowUs) {
        return counted.sentBytes(nowUs);
    }

    @Override
    public long sentBytes(Feed feed, long openUs) {
        return counted.sentBytes(feed, openUs);
    }

    @Override
    public boolean measuresLoss() {
        return uplink.isHeard();
    }

    @Override
    public MeasuredLoss takeLoss() {
        return uplink.takeLoss();
    }

    @Override
    public Arrivals arrivals(long nowUs) {
        return uplink.arrivals();
    }

    public DrivenPlane withPackages(Supplier<List<LinePackages>> ofLines) {
        packages = new PackagedPorts(ofLines);
        return this;
    }

    @Override
    public PortList ports() {
        return packages.addTo(portList);
    }

    @Override
    public List<Concern> concerns() {
        if (error != null || (underWay && clockUs.getAsLong() - sentUs > SLOW_US)) {
            return alarm("joins and cuts wait for the switch's driver: " + (error == null ? "it is slow" : error));
        }
        if (leftOut.getViewersCount() > 0) {
            return alarm("the switch has no room for " + leftOut.getViewersCount() + " of the viewers: " + refusal);
        }
        if (hasLatelyRefused()) {
            return alarm("the switch has refused a join or a move: " + refusal);
        }
        return uplink.faults().isEmpty() ? List.of() : alarm(String.join("; ", uplink.faults()), false);
    }

    private boolean hasLatelyRefused() {
        return refusal != null && clockUs.getAsLong() - refusedUs < REFUSAL_ALARMS_US;
    }

    private static List<Concern> alarm(String detail) {
        return alarm(detail, true);
    }

    private static List<Concern> alarm(String detail, boolean critical) {
        return List.of(Concern.newBuilder()
                .setName("multicast")
                .setCritical(critical)
                .setDetail(detail)
                .build());
    }

    private void readPorts() {
        if (!table.get().equals(listed)) {
            listed = table.get();
            followPorts();
        }
    }

    private void followPorts() {
        Map<Long, String> ports = Map.copyOf(Maps.filterValues(
                listed, port -> !port.equals(BoxScreen.RELAYED) && (present == null || present.contains(port))));
        seats.setPorts(ports);
        portList = PortList.newBuilder()
                .addAllViewers(ports.keySet().stream().sorted().toList())
                .build();
    }

    /** No disk shows what the last forwarder had yet to leave, so each group of the catalog is left once unless it is wanted. */
    private void suspectNewTiers() {
        allTiers.get().stream()
                .filter(tier -> !catalogued.contains(tier.flow()))
                .sorted(Comparator.comparing((Feed tier) -> !recalledChannels.contains(tier.channel())))
                .forEachOrdered(tier -> suspects.add(tier.flow()));
        catalogued.addAll(suspects);
        suspects.removeAll(mayBeJoined);
    }

    /** Even an empty order shows that the driver lives. */
    private void tend() {
        suspectNewTiers();
        readPorts();
        if (underWay) {
            return;
        }
        if (error == null && leftOut.getViewersCount() > 0 && clockUs.getAsLong() - fittedUs >= REFIT_EVERY_US) {
            fit(done.entries(), false); // no owner has parked them
        } else {
            send();
        }
    }

    /** After a failure, the next try waits for its second. */
    private void sendChanges() {
        if (!underWay
                && !answering
                && error == null
                && (changes > doneChanges || nextTrial != null || uplink.hasRepeats())) {
            send();
        }
    }

    private void send() {
        // What is delivered goes first, so that no cut shares the fate of a join.
        Trial trial = error == null && changes == doneChanges ? nextTrial : null;
        if (trial == null) {
            sendTable();
            return;
        }
        nextTrial = null;
        Layout tried = seats.layoutWith(trial.changes);
        if (tried.loadKbps()
                > Math.max(trial.mostKbps.getAsLong(), seats.layout().loadKbps())) {
            trial.then.accept(Verdict.TOO_WIDE);
            sendChanges();
            return;
        }
        order(tried, false, () -> onTaken(trial), cause -> {
            noteRefusal(cause);
            // The answer waits for the whole order that undoes whatever part was done.
            waiting.add(new Confirmation(changes, () -> trial.then.accept(Verdict.REFUSED)));
        });
    }

    private void sendTable() {
        long ordered = changes;
        Runnable onDone = () -> {
            doneChanges = ordered;
            leftOut = seats.leftOut();
            strikes = 0;
            noteError(null);
        };
        order(seats.layout(), hasTable && changes == doneChanges, onDone, this::onTableFailed);
    }

    private void onTableFailed(String cause) {
        noteError(cause);
        if (awaitsTable && !hasTable) {
            doneChanges = changes; // the switch gets no table until an agent has read it
        }
        Set<Entry> held = awaitsTable ? seats.entriesOf(recalled) : done.entries();
        boolean lasts = strikes >= TRIES_BEFORE_DARKENING;
        boolean refuses = strikes > 0 && answersProbes;
        boolean mayDarken = lasts || (refuses && done.loadKbps() > limitKbps);
        boolean onlyAdds =
                refuses && !held.isEmpty() && seats.layout().entries().containsAll(held);
        boolean awaited = !waiting.isEmpty() || nextTrial != null;
        if (hasTable && awaited && (mayDarken || onlyAdds)) {
            fit(held, mayDarken);
        } else {
            probe();
        }
    }

    /**
     * A driver that answers an empty order has refused the table. One that fails it may be down, and should not come back to
     * an order that darkens viewers. That is unlikely only if its failures take next to no time.
     */
    private void probe() {
        call(new Order(false, Set.of(), Set.of(), Set.of(), Set.of()), result -> {
            answersProbes = result.error() == null;
            strikes = answersProbes || clockUs.getAsLong() - sentUs < PROMPT_US ? strikes + 1 : 0;
        });
    }

    private void fit(Set<Entry> held, boolean mayClear) {
        Layout whole = seats.wholeLayout();
        advance(new SwitchFitting(seats.byImportance(), held, mayClear), whole, changes);
    }

    private void advance(SwitchFitting fitting, Layout whole, long ofChanges) {
        if (fitting.hasBegun()
                && whole.loadKbps() > limitKbps
                && seats.wholeLayout().loadKbps() < whole.loadKbps()) {
            fit(done.entries(), true); // a cut has come meanwhile
            return;
        }
        Set<Entry> next = fitting.next();
        if (next == null) {
            seats.withhold(
                    Sets.difference(whole.entries(), done.entries()), Sets.difference(whole.flows(), done.flows()));
            leftOut = seats.leftOut();
            doneChanges = ofChanges;
            fittedUs = clockUs.getAsLong();
            noteError(null);
            return;
        }
        if (fitting.hasBegun() && whole.confinedTo(next).loadKbps() > Math.max(limitKbps, done.loadKbps())) {
            fitting.onRefused();
            advance(fitting, whole, ofChanges);
            return;
        }
        Runnable onDone = () -> {
            fitting.onTaken(next);
            advance(fitting, whole, ofChanges);
        };
        order(whole.confinedTo(next), false, onDone, cause -> {
            if (fitting.onRefused()) {
                noteRefusal(cause);
                advance(fitting, whole, ofChanges);
            } else {
                noteError(cause);
                strikes = 0;
            }
        });
    }

    private void order(Layout next, boolean idle, Runnable onDone, Consumer<String> onFailed) {
        boolean tabled = hasTable;
        boolean whole = tabled && clockUs.getAsLong() >= wholeDueUs;
        wholeDueUs = whole ? clockUs.getAsLong() + WHOLE_EVERY_US : wholeDueUs;
        Set<Flow> leave = new HashSet<>(whole ? mayBeJoined : done.flows());
        if (idle) {
            suspects.stream().limit(suspectsPerOrder).forEach(leave::add);
        }
        leave.addAll(uplink.takeRepeats(suspectsPerOrder));
        leave.removeAll(next.flows());
        mayBeJoined.addAll(next.flows());
        Order order = whole
                ? new Order(true, leave, next.entries(), Set.of(), next.flows())
                : new Order(
                        false,
                        leave,
                        Sets.difference(next.entries(), done.entries()),
                        Sets.difference(done.entries(), next.entries()),
                        Sets.difference(next.flows(), done.flows()));
        call(order, result -> {
            if (result.error() == null) {
                done = next;
                counted.setLoad(next.loadKbps(), clockUs.getAsLong());
                awaitsTable &= !whole;
                if (tabled) {
                    uplink.onTaken(next.feeds(), seats::highestRanks);
                }
                mayBeJoined.removeAll(leave);
                suspects.removeAll(leave);
                onDone.run();
            } else {
                suspectsPerOrder =
                        Collections.disjoint(suspects, leave) ? suspectsPerOrder : Math.max(1, suspectsPerOrder / 2);
                wholeDueUs = Long.MIN_VALUE;
                changes++;
                onFailed.accept(result.error());
            }
        });
    }

    private void call(Order order, Consumer<Result> then) {
        underWay = true;
        sentUs = clockUs.getAsLong();
        driver.send(order, result -> loop.execute(() -> onResult(result, then)));
    }

    private void onResult(Result result, Consumer<Result> then) {
        underWay = false;
        if (result.uplink() != null) {
            uplink.speakOn(result.uplink());
        }
        answering = true;
        then.accept(result);
        answering = false;
        if (result.ports() != null && !result.ports().equals(present)) {
            present = result.ports();
            followPorts();
        }
        proceed();
    }

    /** An error may hold the time, and must not fill the log. */
    private void noteError(@Nullable String next) {
        if ((error == null) != (next == null) || (error != null && sentUs - loggedUs > LOG_EVERY_US)) {
            loggedUs = sentUs;
            error = next;
            LOG.warn("The switch's driver {}", error == null ? "works again" : "has failed: " + error);
        }
    }

    /** The switch has what is now delivered, so that needs no second order. */
    private void onTaken(Trial trial) {
        trial.then.accept(Verdict.TAKEN);
        if (done.equals(seats.layout())) {
            doneChanges = changes;
            leftOut = seats.leftOut();
        }
    }

    private void noteRefusal(String cause) {
        if (!hasLatelyRefused()) {
            LOG.warn("The switch has refused a join or a move: {}", cause);
        }
        refusal = cause;
        refusedUs = clockUs.getAsLong();
    }

    /** Confirms what is done, and orders what is not. */
    private void proceed() {
        while (!waiting.isEmpty() && waiting.element().changes <= doneChanges && !uplink.lagsBehind()) {
            waiting.remove().send.run();
        }
        sendChanges();
    }
}
