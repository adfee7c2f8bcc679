package tv.tiercast.agent.site;

import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * The link's capacity as the site counts it. The planner damps every raise but the one from the slate, so a link that
 * flaps below its lowest tiers would park and resume everyone at each flap. Once a rise has been cut short, the next
 * therefore counts only when it has lasted. A dip always counts at once.
 */
final class SteadyCapacity {
    /** A rise must outlast so many of the site's periods, which takes 1.5 to 2 s. */
    private static final int STEADY_PERIODS = 4;

    /** The lowest reading in each of the last periods. */
    private final long[] lowsKbps = new long[STEADY_PERIODS];

    private final LongPredicate hasParkedToFit;
    private int period;
    private int periodsSinceRise = STEADY_PERIODS;
    private long readKbps = Long.MAX_VALUE;
    private long countedKbps = Long.MAX_VALUE;
    private boolean flapping;

    /** @param hasParkedToFit whether viewers are parked, and the site fits a capacity; if so, keeping it lowers nobody */
    SteadyCapacity(LongPredicate hasParkedToFit) {
        this.hasParkedToFit = hasParkedToFit;
        Arrays.fill(lowsKbps, Long.MAX_VALUE);
    }

    /** {@link Long#MAX_VALUE} without a reading. */
    long kbps() {
        return countedKbps;
    }

    void onReading(long kbps) {
        if (kbps < readKbps) {
            flapping = periodsSinceRise < STEADY_PERIODS;
        } else if (kbps > readKbps) {
            periodsSinceRise = 0;
        }
        readKbps = kbps;
        lowsKbps[period] = Math.min(lowsKbps[period], kbps);
        count();
    }

    void onPeriod() {
        periodsSinceRise = Math.min(STEADY_PERIODS, periodsSinceRise + 1);
        period = (period + 1) % STEADY_PERIODS;
        lowsKbps[period] = readKbps;
        boolean waited = countedKbps < readKbps;
        count();
        flapping &= !(waited && countedKbps == readKbps);
    }

    void count() {
        boolean waits = flapping && readKbps > countedKbps && hasParkedToFit.test(countedKbps);
        countedKbps =
                waits ? Math.max(countedKbps, Arrays.stream(lowsKbps).min().orElseThrow()) : readKbps;
    }
}
