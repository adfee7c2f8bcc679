package tv.tiercast.relay.observe;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.client.ViewerPort;
import tv.tiercast.forwarder.BoxTickets;
import tv.tiercast.forwarder.plane.BoxScreen;
import tv.tiercast.forwarder.plane.Feed;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.protocol.relay.BoxList;
import tv.tiercast.protocol.relay.BoxRow;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.relay.observe.Observation.Fate;
import tv.tiercast.relay.play.ProxyViewer;
import tv.tiercast.relay.play.StallGuard;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;

/**
 * Repeats to the agent what the lines of a plain bridge have joined, so that the real cluster makes its
 * real decisions, and compares their load with that of the joins. Both are at the catalog's rates.
 */
public final class ShadowAudience {
    /** Those of the rows that it reports. */
    public static final String COLUMNS = Observation.COLUMNS;

    private static final long LOOK_MS = 500;
    private static final int LOOKS_PER_ROW = 30;
    private static final int ROWS_PER_HOUR = 240;

    /** What the forwarder knows of the site. */
    record SitePlan(ByteString note, Collection<Feed> tiers, long loadKbps, long limitKbps) {}

    private final Supplier<Set<Entry>> bridge;
    private final ViewerPort agent;
    private final Loop loop;
    private final StallGuard stalls;
    private final Consumer<String> rows;
    private final BoxTickets tickets;

    /** Also those whose rows are gone, until they have left. */
    private final Map<Long, ShadowScreen> byViewer = new LinkedHashMap<>();

    private final Observation sinceStart = new Observation();
    private Observation recent = new Observation();
    private BoxList listed = BoxList.getDefaultInstance();
    private List<ShadowScreen> screens = List.of();
    private volatile SitePlan plan = new SitePlan(ByteString.EMPTY, List.of(), 0, 0);
    private volatile @Nullable String failure;
    private volatile String summary = "its first figures are not in yet";

    /** The bridge gives what its lines have joined, or throws {@link OperationFailedException}. */
    public ShadowAudience(
            int site,
            Supplier<Set<Entry>> bridge,
            Supplier<List<BoxScreen>> boxes,
            ViewerPort agent,
            Loop loop,
            Consumer<String> rows) {
        this.bridge = bridge;
        this.agent = agent;
        this.loop = loop;
        this.rows = rows;
        tickets = new BoxTickets(site, boxes, () -> plan.note);
        stalls = new StallGuard(loop);
        loop.every(100, MILLISECONDS, this::tend);
        loop.every(LOOK_MS, MILLISECONDS, this::look);
    }

    /** What it has found so far. Any thread may call it. */
    Concern report() {
        String failed = failure;
        return Concern.newBuilder()
                .setName("observing")
                .setAdvice(failed == null)
                .setDetail("it only observes: " + (failed == null ? summary : failed))
                .build();
    }

    /** Any thread may call it. */
    void setPlan(SitePlan next) {
        plan = next;
    }

    private void tend() {
        stalls.onAnswer(stalls.onBeat()); // nothing can have replaced it
        byViewer.values().forEach(screen -> screen.viewer.tend());
    }

    private void look() {
        Multiset<Fate> fates = EnumMultiset.create(Fate.class);
        try {
            tickets.current().filter(next -> !next.equals(listed)).ifPresent(this::setRows);
            SetMultimap<String, Feed> joins = tiersIn(bridge.get(), fates);
            seat(joins);
            fates.add(Fate.NO_ROW, joins.size());
            failure = null;
        } catch (OperationFailedException e) {
            failure = e.getMessage();
            return;
        }
        if (!plan.tiers.isEmpty()) {
            compare(plan, fates);
        }
    }

    private void setRows(BoxList next) {
        listed = next;
        screens = next.getRowsList().stream().map(this::screenOf).toList();
        Set<ShadowScreen> kept = Set.copyOf(screens);
        byViewer.values().removeIf(screen -> !kept.contains(screen) && screen.viewer.isIdle());
        byViewer.values().stream().filter(screen -> !kept.contains(screen)).forEach(gone -> gone.follow(null));
    }

    private ShadowScreen screenOf(BoxRow row) {
        Ticket ticket = Ticket.parse(row.getTicket());
        ShadowScreen screen = byViewer.computeIfAbsent(
                ticket.viewer(),
                added -> new ShadowScreen(new ProxyViewer(agent, stalls, loop, ticket, row.getDevice())));
        screen.viewer.renew(ticket, row.getDevice());
        screen.lineKbps = row.getLineKbps();
        return screen;
    }

    /** A bridge lists a join of one source under any source too, so the exact entry decides where there is one. */
    private SetMultimap<String, Feed> tiersIn(Set<Entry> entries, Multiset<Fate> fates) {
        Map<Flow, Feed> byFlow = new HashMap<>();
        for (Feed tier : plan.tiers) {
            byFlow.put(tier.flow(), tier);
            byFlow.putIfAbsent(tier.flow().fromAnySource(), tier);
        }
        Set<Entry> exact = new HashSet<>(entries);
        entries.stream()
                .filter(entry -> entry.flow().source() != 0)
                .forEach(entry ->
                        exact.remove(new Entry(entry.port(), entry.flow().fromAnySource())));
        SetMultimap<String, Feed> joins = LinkedHashMultimap.create();
        for (Entry entry : exact) {
            Feed tier =
                    byFlow.getOrDefault(entry.flow(), byFlow.get(entry.flow().fromAnySource()));
            if (tier == null) {
                fates.add(Fate.UNKNOWN_GROUP);
            } else {
                joins.put(entry.port(), tier);
            }
        }
        return joins;
    }

    /** Takes out the joins that have a screen. */
    private void seat(SetMultimap<String, Feed> joins) {
        for (ShadowScreen screen : screens) {
            if (!joins.remove(screen.port(), screen.joined())) {
                screen.follow(null);
            }
        }
        for (ShadowScreen screen : screens) {
            if (screen.joined() == null) {
                screen.follow(Iterables.getFirst(joins.get(screen.port()), null));
                joins.remove(screen.port(), screen.joined());
            }
        }
    }

    private void compare(SitePlan planned, Multiset<Fate> fates) {
        Set<Feed> drawn = new HashSet<>();
        for (ShadowScreen screen : screens) {
            Feed real = screen.joined();
            if (real != null) {
                fates.add(screen.fateOn(real));
                if (screen.fateOn(real) != Fate.UNANSWERED) {
                    drawn.add(real);
                }
            }
        }
        long todayKbps = drawn.stream().mapToLong(Feed::kbps).sum();
        for (Observation each : List.of(sinceStart, recent)) {
            each.add(todayKbps, planned.loadKbps(), planned.limitKbps(), fates);
        }
        if (recent.looks() == LOOKS_PER_ROW) {
            rows.accept(recent.toRow());
            recent = new Observation();
            sumUp(sinceStart.looks() / LOOKS_PER_ROW);
        }
    }

    /** Each new text of an alarm is a new series in the metrics, so it changes ever more rarely, and at last hourly. */
    private void sumUp(long rowCount) {
        if (Long.bitCount(rowCount) == 1 || rowCount % ROWS_PER_HOUR == 0) {
            summary = "in " + sinceStart.looks() * LOOK_MS / 60_000.0 + " minutes, " + sinceStart.toSentence();
        }
    }
}
