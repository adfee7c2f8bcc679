package tv.tiercast.forwarder;

import static java.time.Duration.ofMillis;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastSwitch;
import tv.tiercast.forwarder.plane.SwitchDriver.NamedUplink;
import tv.tiercast.simulator.World;

/** A switch and its upstream, millisecond by millisecond. A group's address holds its channel and rate. */
final class FakeSwitch implements MulticastSwitch, NamedUplink {
    static final int SOURCE = 0xC0000201;

    /** What a port got in one millisecond. */
    record Moment(long atMs, Set<Integer> kbps) {}

    final Set<Entry> table = new HashSet<>();
    final SetMultimap<Note, Flow> notes = HashMultimap.create();
    long peakKbps;
    /** Without the groups that are joined and send nothing. */
    long peakArrivingKbps;

    long keyFrameMs = 1_000;
    /** How much sooner than the others the tiers of 4,500 kbit/s bring their key frames. */
    long topTierEarlyMs;

    /** Each brings a key frame, from which the encoder counts anew. */
    final NavigableSet<Long> sceneCutsMs = new TreeSet<>(Set.of(0L));
    /** No key frame comes between these two times. */
    long stalledFromMs;

    long stalledUntilMs;
    /** No packet comes between these two times. */
    long mutedFromMs;

    long mutedUntilMs;
    /** The tap's reader is held up, and loses all that comes until this time. */
    long untappedUntilMs;
    /** For how long the uplink has brought more than {@link #excessAboveKbps}. */
    long excessMs;

    long excessAboveKbps = Long.MAX_VALUE;
    /** The tiers of this rate have no encoder. */
    int deadKbps;

    int alsoDeadKbps;

    /** This channel has those tiers all the same. */
    int sparedChannel;

    /** No tier of this channel has one. */
    int deadChannel;
    /** How far apart a flow's packets come. */
    long burstMs = 1;
    /** For how long of that time they keep coming. */
    long burstLastsMs = 1;

    /** The channels whose packets come evenly, whatever the others do. */
    final Set<Integer> pacedChannels = new HashSet<>();

    /** The forwarder is held up for this long between its reading of the clock and its writing of a handoff's deadline. */
    long armsLateMs;

    long leaveMs = 2;
    boolean losesReports;
    /** Each flow that the site has said it wants. */
    final Set<Flow> reported = new HashSet<>();
    /** Each flow that was left, and the flows that were to be spared. */
    final Map<Flow, Set<Flow>> spared = new HashMap<>();
    /** One that sends whatever the site says. */
    Flow intruder;

    /** Of the channels that lose datagrams upstream, one in how many. Each flow is one datagram of RTP a millisecond. */
    final Map<Integer, Integer> losesOneIn = new HashMap<>();

    Runnable onAdded = () -> {};

    private final World world;
    private final Map<Flow, Long> flowsUntilMs = new HashMap<>();
    private final Map<Flow, Long> bytes = new HashMap<>();
    private final Map<Flow, Long> countedMs = new HashMap<>();
    private final Map<String, List<Moment>> seen = new HashMap<>();
    private final Map<Entry, Long> endsAtMs = new HashMap<>();
    private final Set<Entry> entering = new HashSet<>();
    private Listener listener;
    private Tap tap;

    FakeSwitch(World world) {
        this.world = world;
        world.after(ofMillis(1), this::tick);
    }

    static long address(int channel, int kbps) {
        return (239L << 24 | (long) channel << 16 | kbps) << 16 | 5_000;
    }

    /** Starts a new record of what the port gets. */
    List<Moment> record(String port) {
        seen.put(port, new ArrayList<>());
        return seen.get(port);
    }

    long loadKbps() {
        return flowsUntilMs.keySet().stream().mapToLong(FakeSwitch::kbps).sum();
    }

    Set<Integer> gets(String port) {
        Set<Integer> kbps = new HashSet<>();
        boolean fed = entering.stream().anyMatch(entry -> table.contains(entry) && brings(entry, port));
        table.stream()
                .filter(entry -> !fed || world.nowMs() < endsAtMs.getOrDefault(entry, Long.MAX_VALUE))
                .filter(entry -> brings(entry, port))
                .forEach(entry -> kbps.add(kbps(entry.flow())));
        return kbps;
    }

    boolean hasArmedHandoffs() {
        return !endsAtMs.isEmpty() || !entering.isEmpty();
    }

    private boolean brings(Entry entry, String port) {
        return entry.port().equals(port) && flowsUntilMs.containsKey(entry.flow());
    }

    /** Channel 8 has its key frames half a second after the others. */
    private long lateMs(Flow flow) {
        return ((flow.group() >> 16 & 0xFF) == 8 ? 500 : 0) - (kbps(flow) == 4_500 ? topTierEarlyMs : 0);
    }

    private boolean isKeyFrame(long atMs) {
        return (atMs < stalledFromMs || atMs >= stalledUntilMs)
                && (atMs - sceneCutsMs.floor(Math.max(0, atMs))) % keyFrameMs == 0;
    }

    private static int kbps(Flow flow) {
        return flow.group() & 0xFFFF;
    }

    private void count(Flow flow, long more) {
        bytes.merge(flow, more, Long::sum);
        countedMs.put(flow, world.nowMs());
    }

    private void tick() {
        flowsUntilMs.values().removeIf(untilMs -> untilMs <= world.nowMs());
        if (tap != null && world.nowMs() == untappedUntilMs) {
            tap.onSkipped();
        }
        long arrivingKbps = 0;
        for (Flow flow : flowsUntilMs.keySet()) {
            Flow real = new Flow(flow.group(), SOURCE);
            long gapMs = pacedChannels.contains(flow.group() >> 16 & 0xFF) ? 1 : burstMs;
            long lastsMs = Math.min(gapMs, burstLastsMs);
            boolean sends =
                    world.nowMs() % gapMs < lastsMs && (world.nowMs() < mutedFromMs || world.nowMs() >= mutedUntilMs);
            sends &= (flow.group() >> 16 & 0xFF) != deadChannel;
            sends &= (flow.group() >> 16 & 0xFF) == sparedChannel
                    || (kbps(flow) != deadKbps && kbps(flow) != alsoDeadKbps);
            arrivingKbps += sends ? kbps(flow) : 0;
            if (sends) {
                count(real, gapMs * (kbps(flow) / 8L) / lastsMs);
            }
            if (listener != null && isKeyFrame(world.nowMs() - lateMs(flow))) {
                listener.onKeyFrame(real, 0);
            }
            int oneIn = losesOneIn.getOrDefault(flow.group() >> 16 & 0xFF, Integer.MAX_VALUE);
            if (tap != null && sends && world.nowMs() >= untappedUntilMs && world.nowMs() % oneIn != 0) {
                // The time between bursts is no loss.
                byte[] datagram = TestStreams.rtp((int) (world.nowMs() / gapMs * lastsMs + world.nowMs() % gapMs));
                tap.onDatagram(
                        Integer.toUnsignedLong(flow.group()) << 16 | 5_000,
                        SOURCE,
                        datagram,
                        datagram.length,
                        true,
                        world.nowMs() * 1_000);
            }
        }
        if (intruder != null) {
            count(intruder, 100);
        }
        peakArrivingKbps = Math.max(peakArrivingKbps, arrivingKbps);
        excessMs += arrivingKbps > excessAboveKbps ? 1 : 0;
        peakKbps = Math.max(peakKbps, loadKbps());
        seen.forEach((port, moments) -> moments.add(new Moment(world.nowMs(), gets(port))));
        world.after(ofMillis(1), this::tick);
    }

    @Override
    public void listen(Listener next) {
        listener = next;
    }

    @Override
    public void tap(Tap next) {
        tap = next;
    }

    @Override
    public Set<Entry> entries() {
        return Set.copyOf(table);
    }

    @Override
    public void change(List<Entry> add, List<Entry> remove) {
        if (table.addAll(add)) {
            onAdded.run();
        }
        remove.forEach(table::remove);
    }

    @Override
    public void armHandoffs(Map<Entry, Long> ending, Collection<Entry> next) {
        ending.forEach((entry, leftUs) -> endsAtMs.put(entry, world.nowMs() + armsLateMs + leftUs / 1_000));
        entering.addAll(next);
    }

    @Override
    public Set<Entry> armedHandoffs() {
        return Set.copyOf(endsAtMs.keySet());
    }

    @Override
    public void disarmHandoffs(Collection<Entry> ending, Collection<Entry> next) {
        ending.forEach(endsAtMs::remove);
        next.forEach(entering::remove);
    }

    @Override
    public void disarmAllHandoffs() {
        endsAtMs.clear();
        entering.clear();
    }

    @Override
    public Set<Flow> noted(Note note) {
        return Set.copyOf(notes.get(note));
    }

    @Override
    public void note(Note note, Collection<Flow> add, Collection<Flow> remove) {
        notes.putAll(note, add);
        remove.forEach(flow -> notes.remove(note, flow));
    }

    /** The upstream switch forgets the site's joins, or sends a group whether or not it was joined. */
    void setUpstream(Flow flow, long forMs) {
        flowsUntilMs.put(flow, world.nowMs() + forMs);
    }

    @Override
    public void join(Collection<Flow> flows) {
        reported.addAll(flows);
        note(Note.JOINED, flows, List.of());
        note(Note.LEFT, List.of(), flows);
        if (!losesReports) {
            flows.forEach(flow -> flowsUntilMs.put(flow, Long.MAX_VALUE));
        }
    }

    @Override
    public void leave(Collection<Flow> flows, Set<Flow> kept) {
        note(Note.LEFT, flows, List.of());
        note(Note.JOINED, List.of(), flows);
        flows.forEach(flow -> spared.put(flow, kept));
        if (!losesReports) {
            flows.forEach(flow ->
                    flowsUntilMs.computeIfPresent(flow, (same, ms) -> Math.min(ms, world.nowMs() + leaveMs)));
        }
    }

    @Override
    public Map<Flow, Long> receivedBytes() {
        bytes.keySet().removeIf(flow -> world.nowMs() - countedMs.get(flow) > 30_000); // as the kernel does
        return Map.copyOf(bytes);
    }

    @Override
    public void close() {}

    @Override
    public List<String> faults() {
        return List.of();
    }
}
