package tv.tiercast.forwarder.linux;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tv.tiercast.forwarder.linux.NftSets.Served;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;

/** Finds the ports whose video enters the bridge and does not leave it, whatever drops it in between. */
final class DeliveryCheck {
    /** One look can come between an entry and its first packet, and a reading can miss a set's element. */
    private Set<Entry> unservedOnce = Set.of();

    /**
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
}
