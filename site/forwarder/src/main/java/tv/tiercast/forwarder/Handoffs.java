package tv.tiercast.forwarder;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A site's viewers that still receive the group that they are leaving, oldest first. */
final class Handoffs {
    record Handoff(long viewer, long group, long address, int source, long endsAtUs) {}

    private final Map<Long, Handoff> byViewer = new LinkedHashMap<>();
    private final Long2IntOpenHashMap leaversByGroup = new Long2IntOpenHashMap(0);

    void begin(Handoff handoff) {
        byViewer.put(handoff.viewer, handoff);
        leaversByGroup.addTo(handoff.group, 1);
    }

    void end(Handoff handoff) {
        byViewer.remove(handoff.viewer);
        if (leaversByGroup.addTo(handoff.group, -1) == 1) {
            leaversByGroup.remove(handoff.group);
        }
    }

    @Nullable
    Handoff of(long viewer) {
        return byViewer.isEmpty() ? null : byViewer.get(viewer);
    }

    @Nullable
    Handoff oldest() {
        return byViewer.isEmpty() ? null : byViewer.values().iterator().next();
    }

    List<Handoff> all() {
        return List.copyOf(byViewer.values());
    }

    int size() {
        return byViewer.size();
    }

    int leavers(long group) {
        return leaversByGroup.get(group);
    }
}
