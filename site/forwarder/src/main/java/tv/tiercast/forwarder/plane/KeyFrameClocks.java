package tv.tiercast.forwarder.plane;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/** Foretells each flow's key frames from those that it has brought. */
final class KeyFrameClocks {
    static final long UNKNOWN = Long.MIN_VALUE;

    /** The longest interval that a move waits for: 2 s, or 60 frames at 29.97 a second, with some jitter. */
    static final long LONGEST_US = 2_100_000;

    /** After only one key frame: the usual intervals all divide this. */
    private static final long GUESS_US = 2_000_000;

    private static final int GAPS_KEPT = 12;
    private static final int GAPS_OF_MEDIAN = 3;
    private static final int MISSED_UNTIL_STALE = 2;

    /** A key frame that is further than this from its beat was not merely held up on the way. */
    private static final long OFF_BEAT_US = 150_000;

    /** Less than one picture. */
    private static final long SAME_GAP_US = 15_000;

    private static final class Clock {
        /** The newest first. */
        final Deque<Long> gapsUs = new ArrayDeque<>();

        long lastUs;
        long intervalUs = GUESS_US;
        boolean uneven;

        void add(long gapUs) {
            gapsUs.addFirst(gapUs);
            if (gapsUs.size() > GAPS_KEPT) {
                gapsUs.removeLast();
            }
            // One late or lost key frame does not move the median.
            long[] recent = gaps().limit(GAPS_OF_MEDIAN).sorted().toArray();
            long medianUs = recent[(recent.length - 1) / 2];
            long[] whole = gaps().filter(each -> each <= LONGEST_US).sorted().toArray();
            uneven = Arrays.stream(whole).anyMatch(each -> isOffBeat(each, medianUs));
            intervalUs = uneven ? limitUs(whole) : medianUs;
        }

        void copyGaps(Clock other) {
            gapsUs.clear();
            gapsUs.addAll(other.gapsUs);
            intervalUs = other.intervalUs;
            uneven = other.uneven;
        }

        private LongStream gaps() {
            return gapsUs.stream().mapToLong(Long::longValue);
        }

        private static boolean isOffBeat(long gapUs, long beatUs) {
            return Math.abs(gapUs - Math.max(1, (gapUs + beatUs / 2) / beatUs) * beatUs) > OFF_BEAT_US;
        }

        /** The encoder's longest gap, which shows by coming twice, and once more for each longer one that a stall may have made. */
        private static long limitUs(long[] sorted) {
            for (int i = sorted.length - 1; i >= 0; i--) {
                long gapUs = sorted[i];
                long same = Arrays.stream(sorted)
                        .filter(each -> Math.abs(each - gapUs) <= SAME_GAP_US)
                        .count();
                long longer = Arrays.stream(sorted)
                        .filter(each -> each > gapUs + OFF_BEAT_US)
                        .count();
                if (same >= 2 + longer) {
                    return gapUs;
                }
            }
            return GUESS_US;
        }
    }

    private final Map<Flow, Clock> clocks = new HashMap<>();
    /** For a flow that a viewer moves to, the clock of the tier that it leaves. */
    private final Map<Flow, Clock> unevenTiers = new HashMap<>();

    void onKeyFrame(Flow flow, long atUs) {
        Clock clock = clocks.get(flow);
        if (clock == null) {
            clock = new Clock();
            clocks.put(flow, clock);
        } else if (atUs - clock.lastUs > SAME_GAP_US) {
            clock.add(atUs - clock.lastUs);
        } else {
            return; // a doubled datagram
        }
        Clock tier = unevenTiers.remove(flow);
        if (tier != null && !clock.uneven) {
            clock.copyGaps(tier);
        }
        clock.lastUs = atUs;
    }

    /** A channel's tiers have the same scene cuts, and a tier's first few gaps might not show them. */
    void onMove(Flow from, Flow to) {
        if (isUneven(from)) {
            unevenTiers.put(to, clocks.get(from));
        }
    }

    boolean hasKeyFrameSince(Flow flow, long sinceUs) {
        Clock clock = clocks.get(flow);
        return (clock == null ? Long.MIN_VALUE : clock.lastUs) >= sinceUs;
    }

    /** Whether key frames also come early, as at scene cuts. What is foretold then holds only if none comes before it. */
    boolean isUneven(Flow flow) {
        Clock clock = clocks.get(flow);
        return clock != null && clock.uneven;
    }

    long intervalUs(Flow flow) {
        Clock clock = clocks.get(flow);
        return clock == null ? GUESS_US : clock.intervalUs;
    }

    /** The first key frame from this time on, or {@link #UNKNOWN}. */
    long nextUs(Flow flow, long fromUs) {
        Clock clock = clocks.get(flow);
        long intervalUs = clock == null ? 0 : clock.intervalUs;
        if (clock == null || intervalUs > LONGEST_US) {
            return UNKNOWN;
        }
        long ahead = Math.max(1, -Math.floorDiv(clock.lastUs - fromUs, intervalUs));
        return ahead > MISSED_UNTIL_STALE + 1 ? UNKNOWN : clock.lastUs + ahead * intervalUs;
    }

    /** How long after the flow's nearest key frame this time is, which may be negative, or {@link #UNKNOWN}. */
    long pastNearestUs(Flow flow, long atUs) {
        Clock clock = clocks.get(flow);
        if (clock == null || clock.gapsUs.isEmpty() || nextUs(flow, atUs) == UNKNOWN) {
            return UNKNOWN;
        }
        long intervalUs = clock.intervalUs;
        return clock.uneven
                ? atUs - clock.lastUs
                : Math.floorMod(atUs - clock.lastUs + intervalUs / 2, intervalUs) - intervalUs / 2;
    }

    void forgetIdle(long nowUs) {
        clocks.values().removeIf(clock -> nowUs - clock.lastUs > (MISSED_UNTIL_STALE + 1) * LONGEST_US);
    }
}
