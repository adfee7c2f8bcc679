package tv.tiercast.lab.audience;

import java.util.random.RandomGenerator;

/**
 * The moments at which a lane's reports go. A large lane has one every few milliseconds, and gives the same one to viewers
 * that are made in a row. Those lie together in memory, and their reports fill bundles. See journal/the-labs-cost.md.
 */
final class ReportBeat {
    private static final int LARGE_LANE = 16_000;
    private static final int LARGE_PERIOD_MS = 4;

    /** It visits every beat of a second, and any few visits in a row are evenly spread. */
    private static final int STRIDE_BEATS = 97;

    private final RandomGenerator random;
    private final long firstAudience;
    private final int periodMs;
    private final int beats;
    private long dealt;

    ReportBeat(long firstAudience, RandomGenerator random) {
        this.firstAudience = firstAudience;
        this.random = random;
        this.periodMs = firstAudience < LARGE_LANE ? 1 : LARGE_PERIOD_MS;
        this.beats = Pacer.MS_PER_SECOND / periodMs;
    }

    int periodMs() {
        return periodMs;
    }

    /** The millisecond of each second at which the next viewer reports. */
    int nextPhaseMs() {
        boolean inRow = periodMs > 1 && dealt < firstAudience;
        return periodMs
                * (inRow ? (int) (dealt++ * beats / firstAudience) * STRIDE_BEATS % beats : random.nextInt(beats));
    }

    /** Rounds a delay up, so that the report goes with others. */
    int delayMs(int drawnMs) {
        return drawnMs + Math.floorMod(-drawnMs, periodMs);
    }
}
