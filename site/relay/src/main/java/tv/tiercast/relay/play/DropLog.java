package tv.tiercast.relay.play;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts malformed input by where it came from, and logs that at most once a minute. One thread uses it. */
public final class DropLog {
    private static final Logger LOG = LoggerFactory.getLogger(DropLog.class);
    private static final long EVERY_MS = 60_000;

    private final String heading;
    private final Multiset<String> counts = TreeMultiset.create();
    private long dueMs = Long.MIN_VALUE;

    public DropLog(String heading) {
        this.heading = heading;
    }

    public void count(String origin, int dropped) {
        counts.add(origin, dropped);
    }

    /** Call it about once a second. */
    public void tend(long nowMs) {
        if (!counts.isEmpty() && nowMs >= dueMs) {
            LOG.info("{}: {}", heading, counts);
            counts.clear();
            dueMs = nowMs + EVERY_MS;
        }
    }
}
