package tv.tiercast.agent.viewer;

/**
 * Tells a player's buffer that is running down from one that only swings with each segment. It compares the peaks of
 * successive periods. Its verdict is a ground for lowering a viewer, and never for raising one.
 */
public final class BufferTrend {
    private static final long PERIOD_MS = 4_000;

    /** A seek, a hiccup or one long segment makes fewer peaks in a row fall. */
    private static final int LEAST_FALLS = 4;

    /** CMCD rounds a buffer's length to a tenth of a second, at both ends of the fall. */
    private static final long ROUNDING_MS = 200;

    private static final long NONE = -1;

    private int tierKbps;
    private long lastMs;
    private long longestGapMs;
    private long periodFromMs;
    private long peakMs = NONE;
    private long lastPeakMs = NONE;
    private long firstPeakMs;
    private int falls;

    public void reset() {
        peakMs = NONE;
        lastPeakMs = NONE;
        falls = 0;
    }

    /** Takes the buffer's length on a tier that has been held for so long. Returns whether it is running down. */
    public boolean drains(long bufferMs, int heldKbps, long heldMs) {
        if (peakMs == NONE || heldKbps != tierKbps || heldMs < lastMs) {
            reset();
            tierKbps = heldKbps;
            lastMs = heldMs;
            periodFromMs = heldMs;
            longestGapMs = 0;
        } else if (heldMs - periodFromMs >= PERIOD_MS) {
            endPeriod();
            periodFromMs = heldMs;
        }
        longestGapMs = Math.max(longestGapMs, heldMs - lastMs);
        lastMs = heldMs;
        peakMs = Math.max(peakMs, bufferMs);
        // A report can miss a peak by as much as the time since the one before it.
        return falls >= LEAST_FALLS && firstPeakMs - Math.max(lastPeakMs, peakMs) > longestGapMs + ROUNDING_MS;
    }

    private void endPeriod() {
        if (peakMs > lastPeakMs) {
            firstPeakMs = peakMs;
            falls = 0;
            longestGapMs = 0;
        } else if (peakMs < lastPeakMs) {
            falls++;
        }
        lastPeakMs = peakMs;
        peakMs = NONE;
    }
}
