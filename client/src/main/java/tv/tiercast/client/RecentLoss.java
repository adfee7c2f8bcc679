package tv.tiercast.client;

import java.util.ArrayDeque;
import java.util.Queue;

/** A stream's loss over the last half minute, before and after repair. One second's is too rough to show to anybody. */
public final class RecentLoss {
    private static final long SPAN_MS = 30_000;

    /** In packets per million. */
    public record Figures(int beforeRepairPpm, int afterRepairPpm) {
        public static final Figures NONE = new Figures(0, 0);
    }

    private record Count(long atMs, long expected, long lost, long unrepaired) {}

    private final Queue<Count> counts = new ArrayDeque<>();

    /** Call it about once a second at most. */
    public void add(long expected, long lost, long unrepaired, long nowMs) {
        counts.add(new Count(nowMs, expected, lost, unrepaired));
    }

    public Figures figures(long nowMs) {
        counts.removeIf(count -> nowMs - count.atMs >= SPAN_MS);
        long expected = counts.stream().mapToLong(Count::expected).sum();
        return new Figures(
                ppm(counts.stream().mapToLong(Count::lost).sum(), expected),
                ppm(counts.stream().mapToLong(Count::unrepaired).sum(), expected));
    }

    public static int ppm(long part, long whole) {
        return (int) Math.min(1_000_000, part * 1_000_000 / Math.max(1, whole));
    }
}
