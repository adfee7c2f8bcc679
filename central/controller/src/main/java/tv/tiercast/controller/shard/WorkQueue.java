package tv.tiercast.controller.shard;

import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.site.WorkUrgency;

/** The sites that wait for a record: one line for each urgency, and each site in at most one line. */
final class WorkQueue {
    private final Map<WorkUrgency, Set<Slot>> lines = new EnumMap<>(WorkUrgency.class);

    WorkQueue() {
        for (WorkUrgency urgency : WorkUrgency.values()) {
            lines.put(urgency, new LinkedHashSet<>());
        }
    }

    /** A site that waits already can only move to a more urgent line. */
    void add(Slot slot, WorkUrgency urgency) {
        if (urgency.compareTo(slot.queuedAs) < 0) {
            line(slot.queuedAs).remove(slot);
            line(urgency).add(slot);
            slot.queuedAs = urgency;
        }
    }

    boolean has(WorkUrgency urgency) {
        return !line(urgency).isEmpty();
    }

    @Nullable
    Slot poll(WorkUrgency urgency) {
        Iterator<Slot> line = line(urgency).iterator();
        if (!line.hasNext()) {
            return null;
        }
        Slot slot = line.next();
        line.remove();
        slot.queuedAs = WorkUrgency.NONE;
        return slot;
    }

    private Set<Slot> line(WorkUrgency urgency) {
        return Objects.requireNonNull(lines.get(urgency));
    }
}
