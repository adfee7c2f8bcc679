package tv.tiercast.relay.box;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import tv.tiercast.protocol.BoxAddress;

/** A line's interest in one of the boxes' addresses. */
final class LineMembership {
    /** Three general queries, and the time to answer the last. */
    private static final long EXPIRY_MS = 3 * BoxLine.QUERY_EVERY_MS + 5_000;

    private static final long ROLL_CALL_MS = 5_000;
    private static final int DOUBT_QUERIES = 3;
    private static final int DOUBT_QUERY_MS = 300;
    private static final int MOST_HOSTS = 16;
    /** A host of IGMPv1 takes up to 10 s to answer, whatever a query asks for. */
    private static final long SLOW_HOST_MS = 10_000;

    final BoxAddress address;
    final LineOutlet.Stream showing;

    /** Those that have reported and not left. In IGMPv2 others may keep quiet, and one may leave without a word. */
    final Set<Integer> hosts = new LinkedHashSet<>();

    /** Hosts answer only a relay that runs. */
    private final LongSupplier awakeMs;

    private long endsMs;
    private long queryAtMs;
    private boolean doubted;
    private int version = 3;
    private long versionUntilMs;

    LineMembership(BoxAddress address, LineOutlet.Stream showing, LongSupplier awakeMs) {
        this.address = address;
        this.showing = showing;
        this.awakeMs = awakeMs;
        believe();
    }

    /** The oldest version of IGMP in which it has lately been reported. */
    int version() {
        return version;
    }

    /** Some older hosts ignore a query of version 3. One of version 2 stops the others from joining a source. */
    int queryVersion() {
        return version < 3 && address.address().source() == 0 ? 2 : 3;
    }

    void onReport(int host, int itsVersion) {
        if (itsVersion <= version || awakeMs.getAsLong() >= versionUntilMs) {
            version = itsVersion;
            versionUntilMs = awakeMs.getAsLong() + EXPIRY_MS;
        }
        if (hosts.size() < MOST_HOSTS) {
            hosts.add(host);
        }
        believe();
    }

    void believe() {
        doubted = false;
        endsMs = awakeMs.getAsLong() + EXPIRY_MS;
    }

    /** It is from notes that may be old, and ends unless a host answers the first general queries. */
    void awaitRollCall() {
        endsMs = awakeMs.getAsLong() + ROLL_CALL_MS + slownessMs(version);
    }

    /** It ends in about a second, unless a host answers a query. */
    void doubt() {
        if (!doubted) {
            doubted = true;
            queryAtMs = awakeMs.getAsLong();
            endsMs = awakeMs.getAsLong() + (long) DOUBT_QUERIES * DOUBT_QUERY_MS + slownessMs(version);
        }
    }

    void queryIfDue(LineOutlet outlet) {
        if (doubted && awakeMs.getAsLong() >= queryAtMs) {
            outlet.query(address.address().group(), DOUBT_QUERY_MS - 100, queryVersion());
            queryAtMs = awakeMs.getAsLong() + DOUBT_QUERY_MS;
        }
    }

    boolean hasEnded() {
        return awakeMs.getAsLong() >= endsMs;
    }

    static long slownessMs(int version) {
        return version == 1 ? SLOW_HOST_MS : 0;
    }
}
