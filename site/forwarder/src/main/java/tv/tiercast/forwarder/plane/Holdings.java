package tv.tiercast.forwarder.plane;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.SiteTiers;

/** What a site should be delivering, as its data plane reads it. */
public interface Holdings {
    /**
     * One viewer's place.
     *
     * @param handoff whether it may also get the group that it is leaving
     * @param mayWait whether its move may wait for a key frame
     * @param rank 0 for the highest priority
     */
    record Seat(Feed feed, boolean handoff, boolean mayWait, int rank) {}

    /** Null for a viewer that is in no group. */
    @Nullable
    Seat seat(long viewer);

    /** False until the site has had a table, as after a start with an empty disk. */
    boolean isKnown();

    /** What the table says of the site's tiers. */
    default SiteTiers tiers() {
        return SiteTiers.getDefaultInstance();
    }

    /** The groups that {@link #loadKbps} counts, without their addresses. */
    default List<Feed> carried() {
        return List.of();
    }

    /** The groups to keep joined, with viewers or without. */
    default List<Feed> reserved() {
        return List.of();
    }

    /** The rates of the reserved groups that no viewer gets. {@link #roomKbps} leaves them out. */
    default long idleKbps() {
        return 0;
    }

    /** What the groups cost, with those that handoffs keep open. */
    long loadKbps();

    /** What is left of {@link #limitKbps} for the groups' rates, after what they are charged beyond those. */
    long roomKbps();

    /** The lower of the budget and the link's capacity. A planned cut counts only from its start. */
    default long limitKbps() {
        return roomKbps();
    }
}
