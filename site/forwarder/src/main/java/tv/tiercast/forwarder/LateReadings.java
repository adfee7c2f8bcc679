package tv.tiercast.forwarder;

import java.util.HashMap;
import java.util.Map;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.runtime.Link;

/**
 * Tells a backlog of readings from a slow path. A monitor repeats itself five times a second, so a backlog is soon followed
 * by a timely reading. Where none follows, late ones are the best that there is.
 */
final class LateReadings {
    private static final long LATE_US = 1_000_000;
    private static final long STALE_US = 4_000_000;

    /** For each link whose last reading was late, when the first of them came. */
    private final Map<Link, Long> sinceUs = new HashMap<>(0);

    boolean isOvertaken(Link monitor, LinkCapacity reading, long nowUs) {
        if (!reading.hasSentUs() || reading.getSentUs() >= nowUs - LATE_US) {
            forget(monitor);
            return false;
        }
        return nowUs - sinceUs.computeIfAbsent(monitor, first -> nowUs) < LATE_US
                || reading.getSentUs() < nowUs - STALE_US;
    }

    void forget(Link monitor) {
        sinceUs.remove(monitor);
    }
}
