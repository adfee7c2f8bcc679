package tv.tiercast.forwarder.linux;

import static java.util.stream.Collectors.toSet;
import static tv.tiercast.forwarder.plane.FlowNotes.flowsOf;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.FlowNotes;
import tv.tiercast.forwarder.plane.MulticastSwitch;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.forwarder.plane.MulticastSwitch.Note;
import tv.tiercast.runtime.OperationFailedException;

/** Puts a bridge's rules and settings in place, keeps them there, and finds what is wrong. One thread uses it. */
final class BridgeKeeper implements AutoCloseable {
    final RouterPortCure cure;
    final NftTable rules;

    private final String bridge;
    private final String uplink;
    private final Set<Flow> passed;
    private final Netlink links = new Netlink(Netlink.ROUTE);
    private final MdbTable table = new MdbTable();
    private final NftSets sets;

    private final DeliveryCheck delivery = new DeliveryCheck();
    private final ByteBuffer scratch = ByteBuffer.allocateDirect(64);
    /** Sees what the rules would have stopped, had they not been flushed. */
    private @Nullable PacketSocket escapes;

    private Map<Flow, Long> received = Map.of();

    BridgeKeeper(String bridge, String uplink, Set<Flow> passed) {
        this.bridge = bridge;
        this.uplink = uplink;
        this.passed = passed;
        sets = new NftSets(bridge);
        rules = new NftTable(bridge, uplink, passed, sets);
        cure = new RouterPortCure(uplink, survey().queries() && sets.isMissing());
    }

    BridgeSurvey survey() {
        return BridgeSurvey.take(links, bridge, uplink);
    }

    IgmpVersion upstreamVersion() {
        return sets.upstreamVersion();
    }

    /** What a forwarder has left the bridge's lines and relays with. It takes a second if a join has no entry. */
    Set<Flow> drawn(BridgeSurvey now) {
        if (sets.isMissing()) {
            return Set.of();
        }
        Set<Flow> arriving =
                standing(now, flow -> true).equals(standing(now, flow -> false)) ? Set.of() : arrivingFlows();
        return standing(now, arriving::contains);
    }

    Set<Flow> borrowing() {
        return sets.noted(Note.BORROWING);
    }

    /** The rules come first, so that no query ever leaves by the uplink. */
    void takeOver(BridgeSurvey now) {
        escapes = new PacketSocket(now.uplinkIndex(), PacketFilter.outgoingRouterSigns());
        rules.takeOver(now);
        new BridgeSettings(links, now).steer();
        cure.onAskedFor(flowsOf(table.read(now)));
    }

    /** Call it every second. Returns the faults, each with its remedy. */
    List<String> tend(BridgeSurvey now) {
        rules.keep(now);
        if (hasQueryEscaped(now)) {
            cure.onQueryEscaped();
        }
        new BridgeSettings(links, now).steer();
        forgetJoinsOfMovedPorts(now);
        Set<Entry> entries = table.read(now);
        if (sets.isBridgeMisled()) {
            rules.serveOnly(entries, now);
        }
        table.change(now, missingPasses(now, entries), List.of());
        Map<Flow, Long> arrived = arrivedBytes();
        Set<NftSets.Served> served = sets.served();
        List<String> faults = new ArrayList<>(now.faults());
        MulticastSwitch.name(
                faults,
                "a firewall on this host drops video inside " + bridge + " (let multicast from " + uplink
                        + " through its forward chains), on the way to",
                delivery.starvedPorts(now, entries, arrived.keySet(), served));
        MulticastSwitch.name(
                faults,
                bridge + " ignores its table, as it does for a while after hearing a new querier, and floods",
                delivery.floodedPorts(now.ports(), entries, served));
        MulticastSwitch.name(
                faults,
                "a switch chip forwards for " + bridge + ", past the forwarder's filter and counters"
                        + " (use ports that are bridged in software), to",
                table.offloadedPorts());
        if (cure.findsFlood(arrived)) {
            cure.dropUplink();
        }
        return faults;
    }

    /** Undoes it all, the rules last. Returns the flows that the site was drawing. */
    Set<Flow> release(BridgeSurvey now) {
        if (sets.isMissing()) {
            throw new OperationFailedException("no forwarder has steered " + bridge + ": there is no nftables table "
                    + NftTable.nameFor(bridge) + ", or no right to see it");
        }
        Set<Entry> entries = table.read(now);
        Set<Flow> drawn = Sets.union(flowsOf(entries), sets.noted(Note.JOINED));
        table.change(now, List.of(), List.copyOf(entries));
        new BridgeSettings(links, now).release();
        rules.remove();
        return drawn;
    }

    @Override
    public void close() {
        if (escapes != null) {
            escapes.close();
        }
        sets.close();
        table.close();
        links.close();
    }

    private void forgetJoinsOfMovedPorts(BridgeSurvey now) {
        Set<Integer> moved = sets.movedPorts();
        if (!moved.isEmpty()) {
            List<Entry> own = table.read(now).stream()
                    .filter(entry -> table.fleeting().contains(entry)
                            && moved.contains(now.ports().get(entry.port())))
                    .toList();
            table.change(now, List.of(), own);
            rules.serveMovedPorts();
        }
    }

    private boolean hasQueryEscaped(BridgeSurvey now) {
        if (escapes == null || now.uplinkIndex() == 0) {
            return false;
        }
        escapes.bindTo(now.uplinkIndex());
        return escapes.drain(scratch);
    }

    private Set<Flow> standing(BridgeSurvey now, Predicate<Flow> arrives) {
        return FlowNotes.standing(table.read(now), sets::noted, arrives);
    }

    /** Each with its source and without. */
    private Set<Flow> arrivingFlows() {
        Map<Flow, Long> before = sets.receivedBytes();
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
        return sets.receivedBytes().entrySet().stream()
                .filter(count -> count.getValue() > before.getOrDefault(count.getKey(), Long.MAX_VALUE))
                .flatMap(count -> Stream.of(count.getKey(), count.getKey().fromAnySource()))
                .collect(toSet());
    }

    private List<Entry> missingPasses(BridgeSurvey now, Set<Entry> entries) {
        return passed.stream()
                .flatMap(flow -> now.ports().keySet().stream().map(port -> new Entry(port, flow)))
                .filter(entry -> !entries.contains(entry) || table.fleeting().contains(entry))
                .toList();
    }

    private Map<Flow, Long> arrivedBytes() {
        Map<Flow, Long> before = received;
        received = rules.receivedBytes(sets);
        Map<Flow, Long> arrived = new HashMap<>(received);
        arrived.replaceAll((flow, bytes) -> bytes - before.getOrDefault(flow, 0L));
        arrived.values().removeIf(bytes -> bytes <= 0);
        return arrived;
    }
}
