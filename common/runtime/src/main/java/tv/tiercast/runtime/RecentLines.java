package tv.tiercast.runtime;

import java.util.HashMap;
import java.util.Map;

/** Keeps a log from repeating itself, however its lines take turns. Any thread may call it. */
public final class RecentLines {
    private static final long QUIET_MS = 600_000;
    private static final int MOST_LINES = 256;

    private final Map<String, Long> loggedMs = new HashMap<>();

    /** Whether to log the line: no more than once in ten minutes, and not beyond 256 lines in that time. */
    public synchronized boolean admit(String line, long nowMs) {
        loggedMs.values().removeIf(thenMs -> nowMs - thenMs >= QUIET_MS);
        return loggedMs.size() < MOST_LINES && loggedMs.putIfAbsent(line, nowMs) == null;
    }

    /** For when the trouble has ended, so that its return is news. */
    public synchronized void forget() {
        loggedMs.clear();
    }
}
