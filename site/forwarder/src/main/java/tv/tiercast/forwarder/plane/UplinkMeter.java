package tv.tiercast.forwarder.plane;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The switch's counters, as totals, and the time at which each flow last brought something. */
final class UplinkMeter {
    /** It is read at least this often. */
    static final long EVERY_US = 50_000;

    /** Longer than the switch keeps an idle count. */
    private static final long IDLE_US = 60_000_000;

    private static final class Count {
        long bytes;
        long movedUs;
    }

    private final Uplink device;
    /** Each packet counts under its own source, and under any source. */
    private final Map<Flow, Count> counts = new HashMap<>();

    /** A reading may miss a flow while the switch is busy, so what was read before is kept. */
    private final Map<Flow, Long> lastRead = new HashMap<>();

    private long totalBytes;
    private long countedUntilUs;
    private long movedUs = Long.MIN_VALUE;

    UplinkMeter(Uplink device) {
        this.device = device;
    }

    void read(long nowUs) {
        countedUntilUs = nowUs - device.countsLagUs();
        Map<Flow, Long> read = device.receivedBytes();
        for (Map.Entry<Flow, Long> each : read.entrySet()) {
            long before = lastRead.getOrDefault(each.getKey(), 0L);
            long more = each.getValue() - (each.getValue() < before ? 0 : before);
            if (more > 0) {
                totalBytes += more;
                movedUs = nowUs;
                add(each.getKey(), more, nowUs);
                add(each.getKey().fromAnySource(), more, nowUs);
            }
        }
        lastRead.putAll(read);
    }

    void forgetIdle(long nowUs) {
        counts.values().removeIf(count -> nowUs - count.movedUs > IDLE_US);
        lastRead.keySet().retainAll(counts.keySet());
    }

    /** The last reading has all that came until then. */
    long countedUntilUs() {
        return countedUntilUs;
    }

    long totalBytes() {
        return totalBytes;
    }

    long bytes(Flow flow) {
        Count count = counts.get(flow);
        return count == null ? 0 : count.bytes;
    }

    boolean hasMovedSince(Flow flow, long sinceUs) {
        return movedUs(flow) > sinceUs;
    }

    /** The first reading that showed the flow's last packet. */
    long movedUs(Flow flow) {
        Count count = counts.get(flow);
        return count == null ? Long.MIN_VALUE : count.movedUs;
    }

    /** The same for the whole uplink. */
    long movedUs() {
        return movedUs;
    }

    /** By their real sources. */
    List<Flow> movedSince(long sinceUs) {
        List<Flow> moved = new ArrayList<>(lastRead.keySet());
        moved.removeIf(flow -> !hasMovedSince(flow, sinceUs));
        return moved;
    }

    private void add(Flow flow, long bytes, long nowUs) {
        Count count = counts.computeIfAbsent(flow, key -> new Count());
        count.bytes += bytes;
        count.movedUs = nowUs;
    }
}
