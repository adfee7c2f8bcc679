package tv.tiercast.agent.link;

import java.util.function.BooleanSupplier;
import tv.tiercast.protocol.SiteProtocol;

/**
 * Whether datagrams get to one controller and back in time. All that is posted gets an answer, and that names the newest
 * counter which the controller has seen. Any other datagram proves nothing, since it may answer a copy on the link.
 *
 * <p>A copy costs a controller several times what a datagram does. So one that is late alone gets none for as long as it answers at
 * all, since it is most likely behind with its work, and the other replicas stand in for it. See journal/copies-feed-an-overload.md.
 */
final class DatagramDoubt {
    /**
     * A wait is doubted once it is so much longer than twice the recent longest. That leaves time to renew a lease by the link,
     * and spares a controller that is only slow the copies.
     */
    private static final long DOUBT_MS = 100;

    static final long LONGEST_USUAL_WAIT_MS = 1_000;

    /** A path that alone has brought nothing for so long is blocked. */
    private static final long BLOCKED_ALONE_MS = 1_500;

    /** The link has spoken after so many datagrams in a row that were in doubt. */
    private static final int MISSED_IF_LASTING = 16;

    /** A path is taken to drop the larger datagrams once it has lost so many, and passed only smaller ones since. */
    private static final int LOST_IF_TOO_LARGE = 3;

    private static final int REMEMBERED = Integer.SIZE;

    private final BooleanSupplier allAreLate;
    private final long[] sentMs = new long[REMEMBERED];
    private final int[] sentBytes = new int[REMEMBERED];
    private long sent;
    private long seen;

    /** When the oldest was sent that the controller has not seen, if there is one. */
    private long unseenSinceMs;

    private long heardMs;
    private long longestWaitMs;
    private long linkEchoedMs;
    private boolean sentSinceLinkSpoke;
    private int missed;
    private long firstMissedMs;

    // Of those that were lost since one as large as the smallest of them has passed.
    private int lost;
    private int leastLostBytes = Integer.MAX_VALUE;

    /** @param allAreLate whether the paths to all the lane's controllers are {@link #isLate} */
    DatagramDoubt(BooleanSupplier allAreLate) {
        this.allAreLate = allAreLate;
    }

    void onSent(long counter, int bytes, long nowMs) {
        unseenSinceMs = seen == sent ? nowMs : unseenSinceMs;
        sent = counter;
        sentMs[(int) (counter % REMEMBERED)] = nowMs;
        sentBytes[(int) (counter % REMEMBERED)] = bytes;
        sentSinceLinkSpoke = true;
    }

    void onSeen(long counter, int bits, long nowMs) {
        if (counter <= seen || counter > sent) {
            return;
        }
        heardMs = nowMs;
        // A wait that the link has beaten is the path's, and not the controller's.
        long itsMs = counter > sent - REMEMBERED ? sentMs[(int) (counter % REMEMBERED)] : unseenSinceMs;
        boolean beaten = linkEchoedMs > itsMs;
        long waitMs = missed == 0 ? nowMs - unseenSinceMs : beaten ? 0 : nowMs - itsMs;
        longestWaitMs = Math.max(longestWaitMs * 3 / 4, Math.min(LONGEST_USUAL_WAIT_MS, waitMs));
        for (long each = Math.max(seen, sent - REMEMBERED) + 1; each <= counter; each++) {
            onFate(sentBytes[(int) (each % REMEMBERED)], (bits >>> (counter - each) & 1) != 0);
        }
        seen = counter;
        unseenSinceMs = sentMs[(int) ((Math.max(seen, sent - REMEMBERED) + 1) % REMEMBERED)];
        missed = beaten && isOverdue(nowMs) ? missed : 0;
    }

    /** The link has beaten a datagram only if it echoes a later time. In a queue that both share, it never does. */
    void onLinkSpoke(long echoedMs, long nowMs) {
        linkEchoedMs = Math.max(linkEchoedMs, echoedMs);
        if (sentSinceLinkSpoke && echoedMs > unseenSinceMs && isAtFault(nowMs)) {
            firstMissedMs = missed == 0 ? nowMs : firstMissedMs;
            missed = Math.min(MISSED_IF_LASTING, missed + 1);
            longestWaitMs = 0;
        }
        sentSinceLinkSpoke = false;
    }

    boolean standsFor(int bytes, long nowMs) {
        return seen == 0 || isAtFault(nowMs) || (lost >= LOST_IF_TOO_LARGE && bytes >= leastLostBytes);
    }

    boolean isLate(long nowMs) {
        return seen == 0 || isOverdue(nowMs);
    }

    boolean hasLasted(long nowMs) {
        return lost == MISSED_IF_LASTING
                || (missed == MISSED_IF_LASTING && nowMs - firstMissedMs > SiteProtocol.CUT_OFF_MS);
    }

    private void onFate(int bytes, boolean passed) {
        if (!passed) {
            lost = Math.min(MISSED_IF_LASTING, lost + 1);
            leastLostBytes = Math.min(leastLostBytes, bytes);
        } else if (bytes >= leastLostBytes) {
            lost = 0;
            leastLostBytes = Integer.MAX_VALUE;
        }
    }

    /** Whether the path is, and not the controller. */
    private boolean isAtFault(long nowMs) {
        return isOverdue(nowMs)
                && (seen == 0
                        || missed > 0
                        || nowMs - Math.max(heardMs, unseenSinceMs) > BLOCKED_ALONE_MS
                        || allAreLate.getAsBoolean());
    }

    private boolean isOverdue(long nowMs) {
        return seen < sent && nowMs - unseenSinceMs > DOUBT_MS + 2 * longestWaitMs;
    }
}
