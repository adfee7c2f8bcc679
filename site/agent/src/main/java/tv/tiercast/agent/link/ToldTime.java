package tv.tiercast.agent.link;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import tv.tiercast.protocol.SiteProtocol;

/** The time of day as the controllers tell it to a lane. It goes by the middle clock, so one wrong one has no say. */
final class ToldTime {
    /** A controller that is silent for this long, while another speaks, no longer counts. */
    private static final long FORGET_MS = 2 * SiteProtocol.IDLE_LINK_MS;

    private record Reading(long offsetMs, long atMs) {}

    private final Map<Integer, Reading> byController = new HashMap<>();
    private volatile OptionalLong offsetMs = OptionalLong.empty();

    /** Between an even number of controllers, this machine's clock decides. */
    void heard(int controller, long wallMs, long ownWallMs, long nowMs) {
        byController.put(controller, new Reading(wallMs - nowMs, nowMs));
        byController.values().removeIf(reading -> nowMs - reading.atMs > FORGET_MS);
        long[] offsets = LongStream.concat(
                        byController.values().stream().mapToLong(Reading::offsetMs),
                        byController.size() % 2 == 0 ? LongStream.of(ownWallMs - nowMs) : LongStream.empty())
                .sorted()
                .toArray();
        offsetMs = OptionalLong.of(offsets[offsets.length / 2]);
    }

    /** This machine's time until a controller has been heard. */
    long wallMs(long ownWallMs, long nowMs) {
        return offsetMs.isPresent() ? nowMs + offsetMs.getAsLong() : ownWallMs;
    }
}
