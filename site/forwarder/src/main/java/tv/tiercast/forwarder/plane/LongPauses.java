package tv.tiercast.forwarder.plane;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * The pauses between bursts that outlast a close watch of {@link BurstGaps}. A burst may be of any length, so each joined
 * flow is looked at all the time, though only roughly.
 */
final class LongPauses {
    static final long POLL_US = 25_000;

    /** Two polls without a packet. */
    private static final long SHORTEST_US = 45_000;

    private static final long KEPT_FOR_US = 10_000_000;
    private static final long KNOWN_AFTER_US = 3_000_000;

    private record Pause(long endUs, long lengthUs) {}

    /** Its clock runs only while the flow comes, so neither a leave nor an outage makes it forget. */
    private static final class History {
        private final Deque<Pause> pauses = new ArrayDeque<>();
        private long ranUs;
        private long repeatedUs;
        private long lastUs;
        private long silentUs;
        private boolean hasBegun;

        void look(long movedUs, long nowUs) {
            if (movedUs > lastUs) {
                if (hasBegun) {
                    ranUs += Math.min(BurstGaps.LONGEST_GAP_US, movedUs - lastUs);
                    endSilence();
                }
                hasBegun = true;
                lastUs = movedUs;
            }
            silentUs = nowUs - lastUs;
        }

        /** A pause that came only once is a stall, so the second longest counts. */
        private void endSilence() {
            boolean paused = silentUs >= SHORTEST_US;
            if (paused) {
                pauses.add(new Pause(ranUs, Math.min(BurstGaps.LONGEST_GAP_US, silentUs)));
            }
            if (pauses.removeIf(pause -> ranUs - pause.endUs > KEPT_FOR_US) || paused) {
                repeatedUs = pauses.stream()
                        .map(Pause::lengthUs)
                        .sorted(Comparator.reverseOrder())
                        .skip(1)
                        .findFirst()
                        .orElse(0L);
            }
        }

        boolean isKnown() {
            return ranUs >= KNOWN_AFTER_US;
        }
    }

    private final UplinkMeter meter;
    private final Map<Flow, History> histories = new HashMap<>();
    private final Map<Flow, History> joined = new HashMap<>();
    private long usualUs;

    LongPauses(UplinkMeter meter) {
        this.meter = meter;
    }

    void onJoined(Flow flow, long nowUs) {
        if (!joined.containsKey(flow)) {
            History history = histories.computeIfAbsent(flow, key -> new History());
            history.hasBegun = false;
            history.lastUs = nowUs;
            joined.put(flow, history);
        }
    }

    void onLeft(Flow flow) {
        joined.remove(flow);
    }

    boolean isWatching() {
        return !joined.isEmpty();
    }

    /** Call it when the meter has just been read. */
    void look(long nowUs) {
        joined.forEach((flow, history) -> history.look(meter.movedUs(flow), nowUs));
    }

    void findUsual() {
        usualUs = BurstGaps.median(histories.values().stream()
                .filter(History::isKnown)
                .map(history -> history.repeatedUs)
                .toList());
    }

    /** It may be short by two polls. A new flow is taken to pause at least as long as the site's others. */
    long pauseUs(Flow flow) {
        History history = histories.get(flow);
        if (history == null) {
            return usualUs;
        }
        return Math.max(history.repeatedUs, history.isKnown() ? 0 : usualUs);
    }
}
