package tv.tiercast.checker.replay;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.Granted;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.Stored;
import tv.tiercast.protocol.forwarder.Decision;

/** What the controllers said they had stored of one site's chain. Only a simulation's history shows it. */
public final class StoredLog {
    private final NavigableMap<Long, Long> storedUs = new TreeMap<>();
    private final Map<Long, List<Decision>> byEpoch = new HashMap<>();

    void add(Stored stored, long atUs) {
        storedUs.putIfAbsent(stored.getVersion(), atUs);
    }

    void add(Granted granted) {
        if (granted.getLogCount() > 0 || !byEpoch.containsKey(granted.getEpoch())) {
            byEpoch.put(granted.getEpoch(), granted.getLogList());
        }
    }

    public boolean isShown() {
        return !storedUs.isEmpty();
    }

    /** When this version, or a later one, was first acknowledged. */
    public long storedUs(long version) {
        Map.Entry<Long, Long> first = storedUs.ceilingEntry(version);
        return first == null ? History.NEVER_US : first.getValue();
    }

    /** The base and the tail that came with the grant of this epoch, if any did; null if the history does not say. */
    @Nullable
    List<Decision> grantedWith(long epoch) {
        return byEpoch.get(epoch);
    }
}
