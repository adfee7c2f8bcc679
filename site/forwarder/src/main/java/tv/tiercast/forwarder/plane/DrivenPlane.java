package tv.tiercast.forwarder.plane;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
import tv.tiercast.protocol.forwarder.LinePackages;
import tv.tiercast.protocol.forwarder.PortList;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.runtime.Loop;

/**
 * Steers other equipment through a {@link SwitchDriver}. Changes gather while an order is under way, and nothing is
 * confirmed until the driver has said that it is done. After a failure the switch may hold anything, so it is told all again.
 */
public final class DrivenPlane implements DataPlane {
    private static final Logger LOG = LoggerFactory.getLogger(DrivenPlane.class);

    /** This mends a switch that has restarted, or that somebody has changed. */
    private static final long WHOLE_EVERY_US = 30_000_000;

    /** A driver may need some time for each leave, and has 10 s for an order. */
    private static final int MOST_SUSPECTS_PER_ORDER = 16;

    private static final long SLOW_US = 2_000_000;
    private static final long LOG_EVERY_US = 30_000_000;
    private static final long REFUSAL_ALARMS_US = 30_000_000;

    /** What the switch is to have once so many changes have been made. */
    private record State(long changes, Set<Entry> entries, Set<Flow> flows, long loadKbps) {}

    private record Confirmation(long changes, Runnable send) {}

    private record Trial(List<Change> changes, Consumer<Boolean> then) {}

    private final SwitchDriver driver;
    private final Supplier<Map<Long, String>> table;
    private final Loop loop;
    private final LongSupplier clockUs;
    private final ByteCounters counted = new ByteCounters();
    private final Map<Long, Flow> seats = new HashMap<>();
    private final Multiset<Entry> entries = HashMultiset.create();
    private final Multiset<Flow> flows = HashMultiset.create();
    private final Queue<Confirmation> waiting = new ArrayDeque<>();

    /** A switch that has restarted has forgotten its joins, but the one upstream has not. */
    private final Set<Flow> mayBeJoined = new HashSet<>();

    private final Set<Flow> catalogued = new HashSet<>();

    /** Groups that an earlier forwarder may have left joined, the likeliest first. */
    private final Set<Flow> suspects = new LinkedHashSet<>();

    private Set<Integer> recalledChannels = Set.of();
    private int suspectsPerOrder = MOST_SUSPECTS_PER_ORDER;
    private Supplier<Collection<Feed>> allTiers = List::of;
    private Map<Long, String> listed = Map.of();
    private @Nullable Set<String> present;

    /** Those of the table that the switch has. */
    private Map<Long, String> ports = Map.of();

    private PortList portList = PortList.getDefaultInstance();
    private PackagedPorts packages = new PackagedPorts(List::of);
    private boolean hasTable;
    private boolean awaitsTable;
    private long loadKbps;

    /** The start counts as one, so that no agent is served before the driver has answered. */
    private long changes = 1;

    private State done = new State(0, Set.of(), Set.of(), 0);
    private boolean underWay;
    private long sentUs;
    private long loggedUs;
    private long wholeDueUs = Long.MIN_VALUE;
    private @Nullable String error;
    private @Nullable Trial nextTrial;
    private @Nullable String refusal;
    private long refusedUs;

    /** @param table each viewer's port, which is asked again every second */
    public DrivenPlane(SwitchDriver driver, Supplier<Map<Long, String>> table, Loop loop, LongSupplier clockUs) {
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
        loadKbps = holdings.loadKbps();
        for (int i = 0; i < viewers.size(); i++) {
            Holdings.Seat seat = holdings.seat(viewers.getLong(i));
            seat(
                    viewers.getLong(i),
                    seat == null || seat.feed().kbps() == 0 ? null : seat.feed().flow());
        }
        sendChanges();
    }

    /** The last forwarder may have saved a change that its driver never made. */
    @Override
    public void recall(Supplier<Map<Long, Feed>> reloaded) {
        awaitsTable = true;
        Collection<Feed> feeds = reloaded.get().values();
        recalledChannels = feeds.stream().map(Feed::channel).collect(Collectors.toSet());
        feeds.stream().filter(feed -> feed.kbps() > 0).forEach(feed -> mayBeJoined.add(feed.flow()));
    }

    @Override
    public void readAllTiers(Supplier<Collection<Feed>> tiers) {
        allTiers = tiers;
    }

    @Override
    public void tryOut(List<Change> wanted, Consumer<Boolean> then) {
        if (!hasTable) {
            then.accept(true); // they go with the first whole order
            return;
        }
        nextTrial = new Trial(wanted, then);
        sendChanges();
    }

    @Override
    public boolean mayLackRecalled() {
        return awaitsTable;
    }

    @Override
    public Executor confirmer() {
        return send -> {
            waiting.add(new Confirmation(changes, send));
            confirmWhatIsDone();
            sendChanges();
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
        return hasLatelyRefused() ? alarm("the switch has refused a join or a move: " + refusal) : List.of();
    }

    private boolean hasLatelyRefused() {
        return refusal != null && clockUs.getAsLong() - refusedUs < REFUSAL_ALARMS_US;
    }

    private static List<Concern> alarm(String detail) {
        return List.of(Concern.newBuilder()
                .setName("multicast")
                .setCritical(true)
                .setDetail(detail)
                .build());
    }

    private void seat(long viewer, @Nullable Flow next) {
        Flow before = next == null ? seats.remove(viewer) : seats.put(viewer, next);
        if (!Objects.equals(before, next)) {
            count(viewer, before, -1);
            count(viewer, next, 1);
            changes++;
        }
    }

    private void count(long viewer, @Nullable Flow flow, int step) {
        if (flow != null) {
            flows.setCount(flow, flows.count(flow) + step);
            String port = ports.get(viewer);
            if (port != null) {
                Entry entry = new Entry(port, flow);
                entries.setCount(entry, entries.count(entry) + step);
            }
        }
    }

    private void readPorts() {
        if (!table.get().equals(listed)) {
            listed = table.get();
            followPorts();
        }
    }

    private void followPorts() {
        seats.forEach((viewer, flow) -> count(viewer, flow, -1));
        ports = Map.copyOf(Maps.filterValues(
                listed, port -> !port.equals(BoxScreen.RELAYED) && (present == null || present.contains(port))));
        seats.forEach((viewer, flow) -> count(viewer, flow, 1));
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
        if (!underWay) {
            send();
        }
    }

    /** After a failure, the next try waits for its second. */
    private void sendChanges() {
        if (!underWay && error == null && (changes > done.changes || nextTrial != null)) {
            send();
        }
    }

    private void send() {
        underWay = true;
        sentUs = clockUs.getAsLong();
        Trial trial = error == null ? nextTrial : null;
        nextTrial = trial == null ? nextTrial : null;
        State next = trial == null ? state() : stateWith(trial.changes);
        boolean whole = hasTable && sentUs >= wholeDueUs;
        wholeDueUs = whole ? sentUs + WHOLE_EVERY_US : wholeDueUs;
        Set<Flow> leave = new HashSet<>(whole ? mayBeJoined : done.flows);
        if (hasTable && trial == null && changes == done.changes) {
            suspects.stream().limit(suspectsPerOrder).forEach(leave::add);
        }
        leave.removeAll(next.flows);
        mayBeJoined.addAll(next.flows);
        Order order = whole
                ? new Order(true, leave, next.entries, Set.of(), next.flows)
                : new Order(
                        false,
                        leave,
                        Sets.difference(next.entries, done.entries),
                        Sets.difference(done.entries, next.entries),
                        Sets.difference(next.flows, done.flows));
        driver.send(order, result -> loop.execute(() -> onResult(next, order, trial, result)));
    }

    private State state() {
        return new State(changes, Set.copyOf(entries.elementSet()), Set.copyOf(flows.elementSet()), loadKbps);
    }

    private State stateWith(List<Change> wanted) {
        long delivered = changes;
        Map<Long, @Nullable Flow> before = new HashMap<>();
        wanted.forEach(change -> before.put(change.getViewer(), seats.get(change.getViewer())));
        for (Change change : wanted) {
            Feed feed = new Feed(change.getChannel(), change.getKbps(), change.getAddress(), change.getSource());
            seat(change.getViewer(), feed.kbps() == 0 ? null : feed.flow());
        }
        State tried = state();
        before.forEach(this::seat);
        changes = delivered;
        return new State(delivered, tried.entries, tried.flows, loadKbps);
    }

    private void onResult(State ordered, Order order, @Nullable Trial trial, Result result) {
        if (result.error() == null) {
            onDone(ordered);
            awaitsTable &= !order.whole();
            mayBeJoined.removeAll(order.leave());
            suspects.removeAll(order.leave());
        } else {
            suspectsPerOrder = Collections.disjoint(suspects, order.leave())
                    ? suspectsPerOrder
                    : Math.max(1, suspectsPerOrder / 2);
            wholeDueUs = Long.MIN_VALUE;
            changes++;
        }
        if (trial == null) {
            noteError(result.error());
        } else if (result.error() == null) {
            onTaken(trial);
        } else {
            onRefused(trial, result.error());
        }
        underWay = false;
        if (result.ports() != null && !result.ports().equals(present)) {
            present = result.ports();
            followPorts();
        }
        confirmWhatIsDone();
        sendChanges();
    }

    private void onDone(State state) {
        done = state;
        counted.setLoad(state.loadKbps, clockUs.getAsLong());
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
        trial.then.accept(true);
        if (done.entries.equals(entries.elementSet()) && done.flows.equals(flows.elementSet())) {
            onDone(new State(changes, done.entries, done.flows, loadKbps));
        }
    }

    /** The answer waits for the whole order that undoes whatever part was done. */
    private void onRefused(Trial trial, String cause) {
        if (!hasLatelyRefused()) {
            LOG.warn("The switch has refused a join or a move: {}", cause);
        }
        refusal = cause;
        refusedUs = clockUs.getAsLong();
        waiting.add(new Confirmation(changes, () -> trial.then.accept(false)));
    }

    private void confirmWhatIsDone() {
        while (!waiting.isEmpty() && waiting.element().changes <= done.changes) {
            waiting.remove().send.run();
        }
    }
}
