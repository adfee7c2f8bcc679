package tv.tiercast.agent.link;

import tv.tiercast.protocol.site.FallbackObstacle;

/** Whether the forwarder can take a fallback now, by what it says of itself and how it has answered. */
public final class ForwarderFitness {
    /** Behind a slower disk a fallback is no sooner than a cut that is stored first, and its extra syncs hold requests up. */
    private static final long SLOW_DISK_MS = 400;

    /** Only its own installs tell an agent that the disk is well again, and a standby or a site without a quorum has none. */
    private static final long SLOW_DISK_LASTS_MS = 5_000;

    /** A site that awaits an install advances every few milliseconds, so a longer step is the agent's own stall. */
    private static final long LONGEST_STEP_MS = 250;

    private static final long REFUSAL_LASTS_MS = 1_000;
    private static final long NEVER = Long.MAX_VALUE;

    private boolean known;

    private long awaitedVersion;
    private long awaitedSinceMs = NEVER;
    private long lookedMs;
    private long slowUntilMs = Long.MIN_VALUE;
    private long refusedUntilMs = Long.MIN_VALUE;

    public FallbackObstacle obstacle(long nowMs) {
        if (!known) {
            return FallbackObstacle.FORWARDER_AWAY;
        }
        if (nowMs < slowUntilMs) {
            return FallbackObstacle.SLOW_DISK;
        }
        return nowMs < refusedUntilMs ? FallbackObstacle.FORWARDER_REFUSED : FallbackObstacle.NO_OBSTACLE;
    }

    public void onLink() {
        known = false;
        awaitedSinceMs = NEVER;
    }

    public void onTable() {
        known = true;
    }

    /** One install at a time is timed. */
    public void onSent(long version, long nowMs) {
        if (awaitedSinceMs == NEVER) {
            awaitedVersion = version;
            awaitedSinceMs = nowMs;
        }
    }

    public void advance(long installedVersion, long nowMs) {
        awaitedSinceMs = nowMs - lookedMs > LONGEST_STEP_MS ? NEVER : awaitedSinceMs;
        lookedMs = nowMs;
        if (awaitedSinceMs != NEVER && installedVersion >= awaitedVersion) {
            slowUntilMs = nowMs - awaitedSinceMs > SLOW_DISK_MS ? nowMs + SLOW_DISK_LASTS_MS : Long.MIN_VALUE;
            awaitedSinceMs = NEVER;
        }
    }

    /** It has refused a fallback that was rightly planned. */
    public void onRefused(long nowMs) {
        refusedUntilMs = nowMs + REFUSAL_LASTS_MS;
    }
}
