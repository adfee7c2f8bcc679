package tv.tiercast.checker.replay;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.Granted;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.LedgerSample;
import tv.tiercast.checker.history.Stored;
import tv.tiercast.protocol.forwarder.Decision;

/** What the controllers said they had stored of one site's chain. A simulation shows receipts, and a real run samples. */
public final class StoredLog {
    private final NavigableMap<Long, Long> storedUs = new TreeMap<>();
    private final Map<Long, List<Decision>> byEpoch = new HashMap<>();
    private final List<LedgerSample> samples = new ArrayList<>(0);

    void add(LedgerSample sample) {
        samples.add(sample);
    }

    void add(Stored stored, long atUs) {
        storedUs.putIfAbsent(stored.getVersion(), atUs);
    }

    void add(Granted granted) {
        if (granted.getLogCount() > 0 || !byEpoch.containsKey(granted.getEpoch())) {
            byEpoch.put(granted.getEpoch(), granted.getLogList());
        }
    }

    public List<LedgerSample> samples() {
        return samples;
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
