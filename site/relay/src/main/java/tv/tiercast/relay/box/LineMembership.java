package tv.tiercast.relay.box;

import java.util.LinkedHashSet;
import java.util.Set;
import tv.tiercast.protocol.BoxAddress;
import tv.tiercast.relay.play.Showing;

/** A line's interest in one of the boxes' addresses. */
final class LineMembership {
    /** Three general queries, and the time to answer the last. */
    private static final long EXPIRY_MS = 3 * BoxLine.QUERY_EVERY_MS + 5_000;

    private static final long ROLL_CALL_MS = 5_000;
    private static final int DOUBT_QUERIES = 3;
    private static final int DOUBT_QUERY_MS = 300;
    private static final int MOST_HOSTS = 16;

    final BoxAddress address;
    final Showing showing;

    /** Those that have reported and not left. In IGMPv2 others may keep quiet, and one may leave without a word. */
    final Set<Integer> hosts = new LinkedHashSet<>();

    private long endsMs;
    private long queryAtMs;
    private boolean doubted;

    LineMembership(BoxAddress address, Showing showing, long nowMs) {
        this.address = address;
        this.showing = showing;
        this.endsMs = nowMs + EXPIRY_MS;
    }

    void onReport(int host, long nowMs) {
        if (hosts.size() < MOST_HOSTS) {
            hosts.add(host);
        }
        believe(nowMs);
    }

    void believe(long nowMs) {
        doubted = false;
        endsMs = nowMs + EXPIRY_MS;
    }

    /** It is from notes that may be old, and ends unless a host answers the first general queries. */
    void awaitRollCall(long nowMs) {
        endsMs = nowMs + ROLL_CALL_MS;
    }

    /** It ends in about a second, unless a host answers a query. */
    void doubt(long nowMs) {
        if (!doubted) {
            doubted = true;
            queryAtMs = nowMs;
            endsMs = nowMs + (long) DOUBT_QUERIES * DOUBT_QUERY_MS;
        }
    }

    void queryIfDue(LinePorts ports, String port, long nowMs) {
        if (doubted && nowMs >= queryAtMs) {
            ports.query(port, address.address().group(), DOUBT_QUERY_MS - 100);
            queryAtMs = nowMs + DOUBT_QUERY_MS;
        }
    }

    boolean hasEnded(long nowMs) {
        return nowMs >= endsMs;
    }
}
