package tv.tiercast.forwarder.plane;

import com.google.common.collect.Sets;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;

/** The entries that a switch should have. Screens that share a port and a group share one. */
final class PortEntries {
    private final MulticastSwitch device;
    private final Object2IntOpenHashMap<Entry> screens = new Object2IntOpenHashMap<>();
    /** Whether the switch has each entry whose count has touched 0 since the last flush. */
    private final Map<Entry, Boolean> inSwitch = new LinkedHashMap<>();

    private Set<Flow> withheld = Set.of();

    PortEntries(MulticastSwitch device) {
        this.device = device;
    }

    void add(Entry entry) {
        if (screens.addTo(entry, 1) == 0) {
            inSwitch.putIfAbsent(entry, false);
        }
    }

    void remove(Entry entry) {
        if (screens.addTo(entry, -1) == 1) {
            screens.removeInt(entry);
            inSwitch.putIfAbsent(entry, !withheld.contains(entry.flow()));
        }
    }

    /** No port gets these flows until the next call, whoever has their entries. */
    void withhold(Set<Flow> flows) {
        if (!flows.equals(withheld)) {
            screens.keySet().stream()
                    .filter(entry -> flows.contains(entry.flow()) || withheld.contains(entry.flow()))
                    .forEach(entry -> inSwitch.putIfAbsent(entry, isDue(entry)));
            withheld = flows;
        }
    }

    int screens(Entry entry) {
        return screens.getInt(entry);
    }

    Set<Entry> all() {
        return screens.keySet();
    }

    void flush() {
        List<Entry> add = new ArrayList<>();
        List<Entry> remove = new ArrayList<>();
        for (Map.Entry<Entry, Boolean> each : inSwitch.entrySet()) {
            if (isDue(each.getKey()) != each.getValue()) {
                (each.getValue() ? remove : add).add(each.getKey());
            }
        }
        inSwitch.clear();
        device.change(add, remove);
    }

    /** Reads the switch's table and changes what differs. Returns the entries that the switch will not take. */
    List<Entry> mend() {
        inSwitch.clear();
        Set<Entry> present = device.entries();
        Set<Entry> due = Sets.filter(screens.keySet(), this::isDue);
        List<Entry> missing = absentFrom(lasting(present), due);
        device.change(missing, absentFrom(due, present));
        return missing.isEmpty() ? missing : absentFrom(lasting(device.entries()), new HashSet<>(missing));
    }

    private boolean isDue(Entry entry) {
        return screens.containsKey(entry) && !withheld.contains(entry.flow());
    }

    private Set<Entry> lasting(Set<Entry> present) {
        return Sets.difference(present, device.fleeting());
    }

    private static List<Entry> absentFrom(Set<Entry> table, Set<Entry> entries) {
        return entries.stream().filter(entry -> !table.contains(entry)).toList();
    }
}
