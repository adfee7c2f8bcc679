package tv.tiercast.agent.viewer;

import java.util.LinkedHashMap;
import java.util.Map;
import tv.tiercast.protocol.viewer.TicketClaims;

/**
 * Tickets under keys that are newer than any that the site has. A ticket's key was made before the ticket was shown, so
 * one that the leader goes on leaving out is of another cluster, or made up. Time without word from it counts for nothing.
 */
final class AwaitedKeys {
    /** A leader may hear of a new key late, and its words may have been long on their way. */
    static final long PATIENCE_MS = 30_000;

    private static final int MOST_KEPT = 256;
    private static final long NOT_YET = Long.MAX_VALUE;

    /** When the leader first left out each one's key, after it was shown. */
    private final Map<TicketClaims, Long> leftOutMs = new LinkedHashMap<>(0);

    private long lastKeysMs;

    /** The leader has sent all the keys that it knows. */
    void onKeys(long nowMs) {
        lastKeysMs = nowMs;
        leftOutMs.replaceAll((claims, firstMs) -> Math.min(firstMs, nowMs));
    }

    /** Call it whenever such a ticket is shown. */
    boolean isGivenUp(TicketClaims claims) {
        long firstMs = leftOutMs.computeIfAbsent(claims, shown -> NOT_YET);
        if (leftOutMs.size() > MOST_KEPT) {
            leftOutMs.remove(leftOutMs.keySet().iterator().next());
        }
        return firstMs <= lastKeysMs - PATIENCE_MS;
    }
}
