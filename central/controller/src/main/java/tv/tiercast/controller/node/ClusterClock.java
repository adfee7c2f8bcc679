package tv.tiercast.controller.node;

import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * The time of day by several controllers' clocks, so that one wrong clock cannot end a declaration
 * early, or a site's holds early or late. Any thread may use it.
 */
public final class ClusterClock {
    public static final long EXCHANGE_MS = 1000;
    private static final long FORGET_MS = 5 * EXCHANGE_MS;

    /** A reading may have waited this long to be read. */
    private static final long SLACK_MS = EXCHANGE_MS;

    private record Reading(long wallMs, long atMs) {}

    /** The range of the other clocks, less the monotonic one, and until when two of them are known. */
    private record Others(long leastMs, OptionalLong mostMs, long untilMs) {}

    private final LongSupplier wallMs;
    private final LongSupplier monotonicMs;
    private final Map<Integer, Reading> readings = new TreeMap<>();
    private volatile Others others = new Others(0, OptionalLong.empty(), Long.MIN_VALUE);
    private long aheadSinceMs = Long.MAX_VALUE;

    public ClusterClock(LongSupplier wallMs, LongSupplier monotonicMs) {
        this.wallMs = wallMs;
        this.monotonicMs = monotonicMs;
    }

    public synchronized void heard(int controller, long theirWallMs) {
        long nowMs = monotonicMs.getAsLong();
        readings.put(controller, new Reading(theirWallMs, nowMs));
        readings.values().removeIf(reading -> nowMs - reading.atMs > FORGET_MS);
        LongSummaryStatistics offsets = readings.values().stream()
                .mapToLong(reading -> reading.wallMs - reading.atMs)
                .summaryStatistics();
        // Readings that have waited on a link make the others look slow, so only a lasting lead counts.
        boolean ahead = wallMs.getAsLong() - nowMs > offsets.getMax() + SLACK_MS;
        aheadSinceMs = ahead ? Math.min(aheadSinceMs, nowMs) : Long.MAX_VALUE;
        others = new Others(
                offsets.getMin(),
                ahead && nowMs - aheadSinceMs >= 2 * EXCHANGE_MS
                        ? OptionalLong.of(offsets.getMax())
                        : OptionalLong.empty(),
                offsets.getCount() < 2 ? Long.MIN_VALUE : nowMs + FORGET_MS);
    }

    /** This controller's time, unless two others say that it is wrong. It takes no lock. */
    public long likeliestMs() {
        long ownMs = wallMs.getAsLong();
        long nowMs = monotonicMs.getAsLong();
        Others known = others;
        long nearestMs = Math.max(nowMs + known.leastMs, Math.min(nowMs + known.mostMs.orElse(ownMs - nowMs), ownMs));
        return nowMs <= known.untilMs && Math.abs(nearestMs - ownMs) > SLACK_MS ? nearestMs : ownMs;
    }

    /** A time that has surely come, or 0 if no second clock bears this one out. */
    public long earliestMs(int controllers) {
        long[] times = times();
        if (times.length < Math.min(2, controllers)) {
            return 0;
        }
        return times[times.length < 3 ? 0 : 1];
    }

    /** A time that is surely not behind. */
    public long latestMs() {
        long[] times = times();
        return times[times.length - (times.length < 3 ? 1 : 2)];
    }

    /** How far this controller's clock is from the middle one. */
    public long offsetMs() {
        long[] times = times();
        return wallMs.getAsLong() - times[times.length / 2];
    }

    private synchronized long[] times() {
        long nowMs = monotonicMs.getAsLong();
        readings.values().removeIf(reading -> nowMs - reading.atMs > FORGET_MS);
        return LongStream.concat(
                        LongStream.of(wallMs.getAsLong()),
                        readings.values().stream().mapToLong(reading -> reading.wallMs + nowMs - reading.atMs))
                .sorted()
                .toArray();
    }
}
