package tv.tiercast.forwarder.plane;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Foretells each flow's key frames from those that it has brought. */
final class KeyFrameClocks {
    static final long UNKNOWN = Long.MIN_VALUE;

    /** The longest interval that a move waits for: 2 s, or 60 frames at 29.97 a second, with some jitter. */
    static final long LONGEST_US = 2_100_000;

    /** After only one key frame: the usual intervals all divide this. */
    private static final long GUESS_US = 2_000_000;

    private static final int GAPS_KEPT = 3;
    private static final int MISSED_UNTIL_STALE = 2;

    private static final class Clock {
        final long[] gapsUs = new long[GAPS_KEPT];
        int gaps;
        long lastUs;

        /** The median, which one late or lost key frame does not move. */
        long intervalUs() {
            long[] sorted = Arrays.copyOf(gapsUs, Math.min(gaps, GAPS_KEPT));
            Arrays.sort(sorted);
            return sorted.length == 0 ? GUESS_US : sorted[(sorted.length - 1) / 2];
        }
    }

    private final Map<Flow, Clock> clocks = new HashMap<>();

    void onKeyFrame(Flow flow, long atUs) {
        Clock clock = clocks.get(flow);
        if (clock == null) {
            clock = new Clock();
            clocks.put(flow, clock);
        } else {
            clock.gapsUs[clock.gaps++ % GAPS_KEPT] = atUs - clock.lastUs;
        }
        clock.lastUs = atUs;
    }

    /** The first key frame from this time on, or {@link #UNKNOWN}. */
    long nextUs(Flow flow, long fromUs) {
        Clock clock = clocks.get(flow);
        long intervalUs = clock == null ? 0 : clock.intervalUs();
        if (clock == null || intervalUs <= 0 || intervalUs > LONGEST_US) {
            return UNKNOWN;
        }
        long ahead = Math.max(1, -Math.floorDiv(clock.lastUs - fromUs, intervalUs));
        return ahead > MISSED_UNTIL_STALE + 1 ? UNKNOWN : clock.lastUs + ahead * intervalUs;
    }

    /** How long after the flow's nearest key frame this time is, which may be negative, or {@link #UNKNOWN}. */
    long pastNearestUs(Flow flow, long atUs) {
        Clock clock = clocks.get(flow);
        if (clock == null || clock.gaps == 0 || nextUs(flow, atUs) == UNKNOWN) {
            return UNKNOWN;
        }
        long intervalUs = clock.intervalUs();
        return Math.floorMod(atUs - clock.lastUs + intervalUs / 2, intervalUs) - intervalUs / 2;
    }

    void forgetIdle(long nowUs) {
        clocks.values().removeIf(clock -> nowUs - clock.lastUs > (MISSED_UNTIL_STALE + 1) * LONGEST_US);
    }
}
