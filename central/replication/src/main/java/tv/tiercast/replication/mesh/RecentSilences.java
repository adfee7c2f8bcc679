package tv.tiercast.replication.mesh;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/**
 * The silences that a peer has lately come back from, and the patience that they earn it. One or two long ones may have been
 * faults. More show a busy machine or a poor path, whose next silence may well be a few times as long. Times are in ticks.
 */
final class RecentSilences {
    /** Two pulses may be this far apart only because the two ends tick out of step. */
    static final int UNREMARKABLE_TICKS = 2;

    private static final int MEMORY_TICKS = 15_000 / FailureDetector.TICK_MS;
    private static final int POSSIBLE_FAULTS = 2;
    private static final int MARGIN = 4;
    private static final int MOST_TICKS = 2_000 / FailureDetector.TICK_MS;

    private record Silence(long ticks, long endedAtTick) {}

    private final Queue<Silence> silences = new ArrayDeque<>();
    private volatile long earnedTicks;
    private long usualTicks;

    /** Any thread may call it. */
    long earnedTicks() {
        return earnedTicks;
    }

    /** The same without the margin: a longer silence is rare, though it may be no fault. */
    long usualTicks() {
        return usualTicks;
    }

    void add(long ticks, long endedAtTick) {
        if (ticks > UNREMARKABLE_TICKS) {
            silences.add(new Silence(ticks, endedAtTick));
            reckon();
        }
    }

    void forgetOld(long nowTick) {
        if (!silences.isEmpty() && nowTick - silences.element().endedAtTick > MEMORY_TICKS) {
            silences.remove();
            reckon();
        }
    }

    private void reckon() {
        List<Long> longestFirst = silences.stream()
                .map(Silence::ticks)
                .sorted(Comparator.reverseOrder())
                .toList();
        long harmless = longestFirst.stream()
                .filter(ticks -> ticks <= FailureDetector.SILENT_TICKS)
                .findFirst()
                .orElse(0L);
        long usual = longestFirst.size() > POSSIBLE_FAULTS ? longestFirst.get(POSSIBLE_FAULTS) : 0;
        usualTicks = Math.min(MOST_TICKS, Math.max(harmless, usual));
        earnedTicks = Math.min(MOST_TICKS, Math.max(harmless, MARGIN * (usual - UNREMARKABLE_TICKS)));
    }
}
