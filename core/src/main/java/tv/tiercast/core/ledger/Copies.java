package tv.tiercast.core.ledger;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.HashCommon;
import tv.tiercast.protocol.PackedPorts;
import tv.tiercast.protocol.ledger.TicketTerm;

/**
 * Tells apart the copies of one group that cross a link below the uplink. Tiercast's own clients all take the group itself. A relay
 * sends streams of its own: one for each device, or one for all the boxes behind an access node. A copy is a hash, of which only
 * equality means anything.
 */
public final class Copies {
    public static final long MULTICAST = 0;

    private Copies() {}

    public static long of(long viewer, TicketTerm ticket) {
        return of(viewer, ticket.getRelayed(), ticket.getSharesStream(), ticket.getPort());
    }

    static long of(long viewer, boolean relayed, boolean sharesStream, String port) {
        if (sharesStream) {
            return Hashing.farmHashFingerprint64()
                            .hashUnencodedChars(PackedPorts.interfaceOf(port))
                            .asLong()
                    | 1;
        }
        return relayed ? HashCommon.murmurHash3(viewer) << 2 | 2 : MULTICAST;
    }

    /** Whether all its viewers on one channel must have the same tier. */
    public static boolean isShared(long copy) {
        return (copy & 1) != 0;
    }
}
