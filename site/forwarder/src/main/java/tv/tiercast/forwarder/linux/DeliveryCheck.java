package tv.tiercast.forwarder.linux;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tv.tiercast.forwarder.linux.NftSets.Served;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;

/** Compares what leaves the bridge with its table, once a second, so that a difference shows whatever its cause. */
final class DeliveryCheck {
    /** A group counts as served for 3 s after its last packet. */
    private static final int LOOKS_UNTIL_FLOODED = 5;

    private Map<Served, Integer> looksWithoutEntry = Map.of();
    /** One look can come between an entry and its first packet, and a reading can miss a set's element. */
    private Set<Entry> unservedOnce = Set.of();

    /**
     * The ports whose video enters the bridge and does not leave it.
     *
     * @param arriving the flows that have brought something since the last look, by their real sources
     * @param served read after the others
     */
    List<String> starvedPorts(BridgeSurvey bridge, Set<Entry> entries, Set<Flow> arriving, Set<Served> served) {
        Set<Flow> live = new HashSet<>(arriving);
        arriving.forEach(flow -> live.add(flow.fromAnySource()));
        Set<Entry> unserved = new HashSet<>();
        for (Entry entry : entries) {
            int port = bridge.ports().getOrDefault(entry.port(), 0);
            if (live.contains(entry.flow())
                    && bridge.forwardsTo(port)
                    && !served.contains(new Served(entry.flow().group(), port))) {
                unserved.add(entry);
            }
        }
        List<String> starved = Sets.intersection(unserved, unservedOnce).stream()
                .map(Entry::port)
                .distinct()
                .sorted()
                .toList();
        unservedOnce = unserved;
        return starved;
    }

    /** The ports that get a group without an entry, as all do while the bridge ignores its table. */
    List<String> floodedPorts(Map<String, Integer> ports, Set<Entry> entries, Set<Served> served) {
        Map<Served, Integer> looks = new HashMap<>();
        served.forEach(each -> looks.put(each, looksWithoutEntry.getOrDefault(each, 0) + 1));
        entries.forEach(entry -> looks.remove(new Served(entry.flow().group(), ports.getOrDefault(entry.port(), 0))));
        looksWithoutEntry = looks;
        Set<Integer> flooded = looks.entrySet().stream()
                .filter(each -> each.getValue() >= LOOKS_UNTIL_FLOODED)
                .map(each -> each.getKey().portIndex())
                .collect(toSet());
        return Maps.filterValues(ports, flooded::contains).keySet().stream()
                .sorted()
                .toList();
    }
}
