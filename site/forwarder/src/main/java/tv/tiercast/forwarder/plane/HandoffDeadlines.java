package tv.tiercast.forwarder.plane;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.forwarder.plane.Tuners.Stage;
import tv.tiercast.forwarder.plane.Tuners.Tuner;

/** Changes the ports so that none has two groups for one viewer unless the switch knows when to end that. */
final class HandoffDeadlines {
    private final MulticastSwitch device;
    private final Tuners tuners;
    private final PortEntries entries;
    private Map<Entry, Long> armedUntilUs = Map.of();
    private Set<Entry> armedEntering = Set.of();

    HandoffDeadlines(MulticastSwitch device, Tuners tuners, PortEntries entries) {
        this.device = device;
        this.tuners = tuners;
        this.entries = entries;
    }

    /** A deadline is set before the new entry comes, and lifted after the old one has gone. */
    void flushEntries(long nowUs) {
        Map<Entry, Long> untilUs = new HashMap<>();
        Set<Entry> entering = new HashSet<>();
        Object2IntOpenHashMap<Entry> leavers = new Object2IntOpenHashMap<>();
        for (Tuner tuner : tuners.moving()) {
            if (tuner.stage == Stage.BOTH && tuner.port != null && !tuner.isRelayed()) {
                Entry old = new Entry(tuner.port, tuner.old.flow());
                untilUs.merge(old, tuner.bothUntilUs, Math::max);
                leavers.addTo(old, 1);
                entering.add(new Entry(tuner.port, tuner.feed.flow()));
            }
        }
        untilUs.keySet().removeIf(old -> entries.screens(old) > leavers.getInt(old));
        arm(
                Maps.filterEntries(untilUs, each -> !each.getValue().equals(armedUntilUs.get(each.getKey()))),
                Sets.difference(entering, armedEntering),
                nowUs);
        entries.flush();
        device.disarmHandoffs(
                Sets.difference(armedUntilUs.keySet(), untilUs.keySet()), Sets.difference(armedEntering, entering));
        armedUntilUs = untilUs;
        armedEntering = entering;
    }

    /**
     * For a switch that has lost them. One that it has is never written again: the switch counts from the write, so a pause
     * just before that would bring the old group back.
     */
    void repeat(long nowUs) {
        Set<Entry> kept = armedUntilUs.isEmpty() ? Set.of() : device.armedHandoffs();
        arm(Maps.filterKeys(armedUntilUs, entry -> !kept.contains(entry)), armedEntering, nowUs);
    }

    private void arm(Map<Entry, Long> untilUs, Set<Entry> entering, long nowUs) {
        device.armHandoffs(Maps.transformValues(untilUs, atUs -> atUs - nowUs), entering);
    }
}
