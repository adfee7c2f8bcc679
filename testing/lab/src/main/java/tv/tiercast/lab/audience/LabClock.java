package tv.tiercast.lab.audience;

import java.util.Arrays;
import tv.tiercast.runtime.Loop;

/**
 * The runner's clock, as a share estimates it. Each exchange bounds the offset from both sides, and the estimate is the
 * middle of the tightest recent bounds. On the runner's own machine it is exactly 0.
 */
final class LabClock {
    /** Few enough that drift among them is small. */
    static final int RECENT = 32;

    private static final long SAME_MACHINE_WITHIN_US = 2_000;
    private static final long QUEUEING_US = 1_000;

    private final long[] lowestUs = new long[RECENT];
    private final long[] highestUs = new long[RECENT];
    private long exchanges;
    private long narrowestUs = Long.MAX_VALUE;
    private boolean zeroRuledOut;
    private volatile long offsetUs;

    static long localUs(Loop loop) {
        return Math.floorDiv(loop.nowNanos(), 1_000);
    }

    long nowUs(Loop loop) {
        return localUs(loop) + offsetUs;
    }

    long offsetUs() {
        return offsetUs;
    }

    /** The runner read {@code labUs} between two readings of our own clock. One thread calls it. */
    void observe(long sentUs, long labUs, long heardUs) {
        int slot = (int) (exchanges++ % RECENT);
        lowestUs[slot] = labUs - heardUs;
        highestUs[slot] = labUs - sentUs;
        int known = (int) Math.min(RECENT, exchanges);
        long lowUs = Arrays.stream(lowestUs, 0, known).max().orElseThrow();
        long highUs = Arrays.stream(highestUs, 0, known).min().orElseThrow();
        narrowestUs = Math.min(narrowestUs, heardUs - sentUs);
        zeroRuledOut |= lowUs > 0 || highUs < 0;
        if (!zeroRuledOut && narrowestUs < SAME_MACHINE_WITHIN_US) {
            offsetUs = 0;
        } else if (highUs - lowUs <= narrowestUs + QUEUEING_US) {
            offsetUs = lowUs + (highUs - lowUs) / 2;
        } else {
            // Every recent exchange has queued, perhaps in one direction only, so their middle means little.
            offsetUs = Math.max(lowUs, Math.min(highUs, offsetUs));
        }
    }
}
