package tv.tiercast.forwarder.linux;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.jna.Platform;
import java.net.Inet4Address;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastSwitch;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.real.FatalErrors;

/** A Linux bridge with IGMP snooping. The forwarder owns all IPv4 entries of its ports. */
public final class LinuxBridge implements MulticastSwitch, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LinuxBridge.class);
    private static final long SURVEY_EVERY_S = 1;
    private static final long LOAN_DRAINS_S = 3;

    private final String bridge;
    private final String uplink;
    private final Set<Flow> passed;
    private final Set<Integer> passedGroups;
    private final BridgeKeeper keeper;
    private final MdbTable table;
    private final NftSets sets;
    private final EntrySets entrySets;
    private final UplinkTap tap;
    private final PacketRing ring;
    /** A survey of a thousand ports takes milliseconds, which a cut must not wait for. */
    private final ScheduledExecutorService surveyor =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setNameFormat("bridge-survey")
                    .setDaemon(true)
                    .build());

    private volatile BridgeSurvey survey;
    private volatile List<String> faults = List.of();
    /** Tiers' addresses that are also passed to all lines. */
    private final Set<Flow> clashes = ConcurrentHashMap.newKeySet();

    private Set<Entry> lastEntries = Set.of();

    public LinuxBridge(String bridge, String uplink) {
        this(bridge, uplink, Set.of());
    }

    /**
     * Refuses a bridge that is not set up for this, and says how to mend it.
     *
     * @param passed what is not television: every line gets it, and it is not counted
     */
    @SuppressWarnings("FutureReturnValueIgnored") // a survey keeps its own failure, as a fault
    public LinuxBridge(String bridge, String uplink, Set<Flow> passed) {
        this.bridge = bridge;
        this.uplink = uplink;
        this.passed = passed;
        passedGroups = passed.stream().map(Flow::group).collect(toSet());
        keeper = keeperOf(bridge, uplink, passed);
        survey = keeper.survey();
        if (!survey.faults().isEmpty()) {
            keeper.close();
            throw new OperationFailedException("the bridge is not ready: " + String.join("; ", survey.faults()));
        }
        ring = new PacketRing(survey.uplinkIndex());
        tap = new UplinkTap(survey.uplinkIndex(), passed);
        table = new MdbTable();
        sets = new NftSets(bridge);
        entrySets = new EntrySets(bridge);
        keeper.takeOver(survey);
        tendUplink();
        surveyor.scheduleWithFixedDelay(this::surveyAgain, SURVEY_EVERY_S, SURVEY_EVERY_S, SECONDS);
    }

    /** Makes a plain snooping bridge again of one that a forwarder has steered, and leaves its groups upstream. */
    public static void release(String bridge, String uplink) {
        try (BridgeKeeper keeper = keeperOf(bridge, uplink, Set.of())) {
            BridgeSurvey survey = keeper.survey();
            if (survey.bridgeIndex() != 0 && survey.uplinkIndex() == 0) {
                throw new BadInputException(uplink + " is not a port of " + bridge);
            }
            IgmpVersion version = keeper.upstreamVersion();
            Set<Flow> drawn = keeper.release(survey);
            if (!drawn.isEmpty()) {
                tellUpstream(bridge, survey, version, reporter -> reporter.leave(drawn, Set.of()));
            }
        }
    }

    /**
     * Repeats the joins of a forwarder that is down, so that the upstream switch does not forget them. It changes nothing in
     * the kernel, and returns how many flows it has joined: none, if the bridge is not a steered one.
     */
    public static int rejoin(String bridge, String uplink) {
        try (BridgeKeeper keeper = keeperOf(bridge, uplink, Set.of())) {
            BridgeSurvey survey = keeper.survey();
            if (survey.uplinkIndex() == 0) {
                throw new BadInputException(uplink + " is not a port of " + bridge);
            }
            Set<Flow> drawn = keeper.drawn(survey);
            tellUpstream(bridge, survey, keeper.upstreamVersion(), reporter -> {
                Set<Flow> borrowing = keeper.borrowing();
                if (!borrowing.isEmpty()) {
                    reporter.leave(borrowing, drawn);
                    Uninterruptibles.sleepUninterruptibly(LOAN_DRAINS_S, SECONDS);
                }
                reporter.join(drawn, false);
            });
            return drawn.size();
        }
    }

    private static void tellUpstream(
            String bridge, BridgeSurvey survey, IgmpVersion version, Consumer<IgmpReporter> message) {
        try (UplinkTap tap = new UplinkTap(survey.uplinkIndex(), Set.of())) {
            tap.reporter.setOwnAddress(addressOf(bridge));
            tap.reporter.setVersion(version);
            message.accept(tap.reporter);
        }
    }

    /** Refuses what is no interface's name, or would need quoting in a rule. */
    public static String requireName(String name) {
        if (!name.matches("[\\w.-]{1,15}")) {
            throw new BadInputException(
                    "'" + name + "' cannot name an interface: use up to 15 letters, digits, '.', '-' and '_'");
        }
        return name;
    }

    @Override
    public void listen(Listener listener) {
        tap.listen(listener);
    }

    @Override
    public void tap(Tap reader) {
        ring.showTo(reader);
    }

    /** The last whole reading, if this one fails. The survey reads the same table, and names a lasting failure. */
    @Override
    public Set<Entry> entries() {
        try {
            lastEntries = table.read(survey);
            lastEntries.removeIf(entry -> passed.contains(entry.flow()));
        } catch (OperationFailedException e) {
            LOG.debug("cannot read the table of {}", bridge, e);
        }
        return lastEntries;
    }

    @Override
    public Set<Entry> fleeting() {
        return table.fleeting();
    }

    @Override
    public void change(List<Entry> add, List<Entry> remove) {
        table.change(survey, add, remove);
    }

    @Override
    public void armHandoffs(Map<Entry, Long> ending, Collection<Entry> entering) {
        entrySets.arm(ending, entering);
    }

    @Override
    public Set<Entry> armedHandoffs() {
        return Set.copyOf(sets.entries(EntrySets.ENDING));
    }

    @Override
    public void disarmHandoffs(Collection<Entry> ending, Collection<Entry> entering) {
        entrySets.disarm(ending, entering);
    }

    @Override
    public void disarmAllHandoffs() {
        entrySets.disarmAll();
    }

    @Override
    public void join(Collection<Flow> flows) {
        keeper.cure.onAskedFor(flows);
        tap.reporter.join(flows, false);
        entrySets.note(Note.JOINED, atUplink(flows), Note.LEFT, atUplink(flows));
        flows.stream().filter(flow -> passedGroups.contains(flow.group())).forEach(clashes::add);
    }

    @Override
    public void joinSilent(Collection<Flow> flows) {
        tap.reporter.join(flows, true);
    }

    @Override
    public void leave(Collection<Flow> flows, Set<Flow> kept) {
        // First, so that no crash can leave a cut group to be rejoined.
        entrySets.note(Note.LEFT, atUplink(flows), Note.JOINED, atUplink(flows));
        tap.reporter.leave(flows, Sets.union(kept, passed));
    }

    @Override
    public Set<Flow> noted(Note note) {
        return sets.noted(note);
    }

    @Override
    public void note(Note note, Collection<Flow> add, Collection<Flow> remove) {
        entrySets.note(note, atUplink(add), note, atUplink(remove));
    }

    @Override
    public Map<Flow, Long> receivedBytes() {
        return keeper.rules.receivedBytes(sets);
    }

    @Override
    public List<String> faults() {
        return faults;
    }

    /** Leaves the kernel as it is, so that pictures go on. */
    @Override
    public synchronized void close() {
        surveyor.shutdownNow();
        tap.close();
        ring.close();
        sets.close();
        entrySets.close();
        table.close();
        keeper.close();
    }

    private List<Entry> atUplink(Collection<Flow> flows) {
        return flows.stream().map(flow -> new Entry(uplink, flow)).toList();
    }

    private synchronized void surveyAgain() {
        try {
            if (surveyor.isShutdown()) {
                return;
            }
            survey = keeper.survey();
            List<String> found = keeper.tend(survey);
            tendUplink();
            MulticastSwitch.name(found, "tiers' groups must not be given to --pass", List.copyOf(clashes));
            faults = found;
        } catch (RuntimeException e) {
            faults = List.of("cannot tend " + bridge + ": " + e.getMessage());
        } catch (Error e) {
            FatalErrors.passOn(e);
        }
    }

    private void tendUplink() {
        if (survey.uplinkIndex() != 0) {
            tap.bindTo(survey.uplinkIndex());
            ring.bindTo(survey.uplinkIndex());
        }
        tap.reporter.setOwnAddress(addressOf(bridge));
        tap.reporter.setVersion(keeper.upstreamVersion());
        // Nothing counts them, so nothing would show that the upstream switch has forgotten one.
        tap.reporter.join(passed, false);
    }

    /** Those that the bridge had within the last second, other than its uplink. Any thread may call it. */
    public Set<String> ports() {
        return survey.ports().keySet();
    }

    static void requireLinux() {
        if (!Platform.isLinux() || !Platform.is64Bit()) {
            throw new BadInputException("a bridge can be steered only on 64-bit Linux");
        }
    }

    private static BridgeKeeper keeperOf(String bridge, String uplink, Set<Flow> passed) {
        requireLinux();
        return new BridgeKeeper(requireName(bridge), requireName(uplink), passed);
    }

    private static int addressOf(String name) {
        try {
            NetworkInterface found = NetworkInterface.getByName(name);
            return found == null
                    ? 0
                    : found.inetAddresses()
                            .filter(Inet4Address.class::isInstance)
                            .mapToInt(InetAddresses::coerceToInteger)
                            .findFirst()
                            .orElse(0);
        } catch (SocketException e) {
            return 0;
        }
    }
}
