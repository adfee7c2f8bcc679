package tv.tiercast.forwarder.plane;

import java.util.List;

/**
 * What the uplink has brought in one of the forwarder's ticks.
 *
 * @param totalBytes since the forwarder's start, as of {@code countedUs}
 * @param drainUs for how long a group that is left goes on taking room
 */
public record Arrivals(long totalBytes, long countedUs, long drainUs, List<Count> groups) {
    /** Of a plane that measures nothing. */
    public static final Arrivals NONE = new Arrivals(0, 0, 0, List.of());

    /** The transport stream packets that one group should have brought, and those of them that are missing. */
    public record Count(int channel, long sent, long lost) {}
}
