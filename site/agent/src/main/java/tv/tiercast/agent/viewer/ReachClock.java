package tv.tiercast.agent.viewer;

/**
 * The time for which a site's viewers are known to have been able to reach this agent. An agent cannot see its own path,
 * so only the time between two of their messages that are close together counts, and only once the second has come.
 */
final class ReachClock {
    private long nowMs;
    private long quietMs;

    long nowMs() {
        return nowMs;
    }

    void run(long elapsedMs) {
        quietMs += elapsedMs;
    }

    void onHeard() {
        nowMs += quietMs < SilenceWatch.SILENT_AFTER_MS ? quietMs : 0;
        quietMs = 0;
    }
}
