package tv.tiercast.forwarder.plane;

import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongLists;
import java.util.List;
import java.util.function.LongSupplier;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.runtime.Loop;

/** Carries out one site's table. Only the site's loop calls it. */
public interface DataPlane {
    /** Gives each site its data plane. */
    interface Factory {
        DataPlane open(int site, Loop loop, LongSupplier clockUs);
    }

    /** Follows a change, of the room or of these viewers, some of whom may be listed twice. */
    void deliver(Holdings holdings, LongList viewers, long nowUs);

    /** The longest that a handoff may last. */
    long handoffUs();

    /** A handoff ran out at this past time, which left this load. A call of {@link #deliver} follows. */
    default void onHandoffExpired(long loadKbps, long atUs) {}

    /** The viewers that have stopped needing their handoffs since the last call. */
    default LongList takeFinishedHandoffs() {
        return LongLists.emptyList();
    }

    /** False if no video passes, and the counts of bytes are made up. */
    default boolean steersVideo() {
        return true;
    }

    /** What the uplink has carried since the forwarder started. */
    long sentBytes(long nowUs);

    /** What the uplink has carried of a group that has been open for this long. */
    long sentBytes(Feed feed, long openUs);

    /** What an operator must mend. */
    default List<Concern> concerns() {
        return List.of();
    }
}
