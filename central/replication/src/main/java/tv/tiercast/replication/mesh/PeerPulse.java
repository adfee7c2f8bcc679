package tv.tiercast.replication.mesh;

/**
 * How a peer's pulse is arriving.
 *
 * @param silentMs since it was last in touch both ways
 * @param earnedMs the silence that must be expected of it, by those that it has lately come back from
 */
public record PeerPulse(long silentMs, long earnedMs) {
    static final PeerPulse UNLINKED = new PeerPulse(Long.MAX_VALUE, 0);

    private static final long DOUBT_MS = 150;
    private static final long OVERLOADED_MS = 500;

    /** Patience puts off an election, but not the news to the sites that their shard may have no quorum. */
    public boolean isInDoubt() {
        return silentMs > DOUBT_MS;
    }

    /** Whether it keeps stalling, and is no later now than must be expected. */
    boolean isOnlyBehind() {
        return isOverloaded() && silentMs <= earnedMs;
    }

    public boolean isOverloaded() {
        return earnedMs > OVERLOADED_MS;
    }
}
