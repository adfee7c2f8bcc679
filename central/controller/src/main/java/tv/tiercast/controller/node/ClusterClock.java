package tv.tiercast.controller.node;

import com.google.common.primitives.Longs;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The time of day by several controllers' clocks, so that one wrong clock cannot end a declaration
 * early, or a site's holds early or late. Any thread may use it.
 */
public final class ClusterClock {
    public static final long EXCHANGE_MS = 1000;

    /** Healthy controllers' clocks differ by no more. */
    public static final long TOLERANCE_MS = 5000;

    private static final long FORGET_MS = 5 * EXCHANGE_MS;

    /** A reading may have waited this long to be read. */
    private static final long SLACK_MS = EXCHANGE_MS;

    /** It is settled if it agrees with the one before it, which readings that waited out a pause do not. */
    private record Reading(long wallMs, long atMs, boolean settled) {
        boolean isBorneOutBy(long laterWallMs, long nowMs) {
            long gapMs = nowMs - atMs;
            return gapMs <= FORGET_MS
                    && (settled || gapMs >= EXCHANGE_MS / 2)
                    && Math.abs(laterWallMs - wallMs - gapMs) <= SLACK_MS / 2;
        }
    }

    /** The range of the other clocks, less the monotonic one, and until when two of them are known. */
    private record Others(long leastMs, OptionalLong mostMs, long untilMs) {}

    private final LongSupplier wallMs;
    private final LongSupplier monotonicMs;
    private final Map<Integer, Reading> readings = new TreeMap<>();
    private volatile Others others = new Others(0, OptionalLong.empty(), Long.MIN_VALUE);
    private long aheadSinceMs = Long.MAX_VALUE;

    /** What {@link #latestMs} was, less the monotonic clock, when a reading last settled. */
    private OptionalLong settledOffsetMs = OptionalLong.empty();

    /** The same, from when the clocks last agreed or had a majority. */
    private OptionalLong agreedOffsetMs = OptionalLong.empty();

    /** The same, as another controller has kept it. It stands in until this one has seen the clocks agree. */
    private OptionalLong toldOffsetMs = OptionalLong.empty();

    public ClusterClock(LongSupplier wallMs, LongSupplier monotonicMs) {
        this.wallMs = wallMs;
        this.monotonicMs = monotonicMs;
    }

    public synchronized void heard(int controller, long theirWallMs) {
        long nowMs = monotonicMs.getAsLong();
        Reading before = readings.get(controller);
        boolean settled = before != null && before.isBorneOutBy(theirWallMs, nowMs);
        readings.put(controller, new Reading(theirWallMs, nowMs, settled));
        if (settled) {
            settledOffsetMs = OptionalLong.of(latestMs() - nowMs);
            agreedOffsetMs = isAgreed() ? settledOffsetMs : agreedOffsetMs;
        }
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

    /** Takes the {@link #agreedMs} that came with the reading just {@link #heard}. */
    public synchronized void heardOfAgreement(int controller, long theirAgreedMs) {
        Reading reading = readings.get(controller);
        if (reading != null) {
            long offsetMs = theirAgreedMs - reading.atMs;
            // One that is not settled may have waited, and so be behind.
            toldOffsetMs =
                    OptionalLong.of(reading.settled ? offsetMs : Math.max(offsetMs, toldOffsetMs.orElse(offsetMs)));
        }
    }

    /** The time on which the clocks last agreed or had a majority, counted on by the monotonic clock. */
    public synchronized OptionalLong agreedMs() {
        return keptOffsetMs().stream()
                .map(offsetMs -> monotonicMs.getAsLong() + offsetMs)
                .findAny();
    }

    /** Whether the common time rests on more than one clock's word. */
    public synchronized boolean isBorneOut() {
        long[] all = times();
        return keptOffsetMs().isPresent() || (all.length > 1 && all[all.length - 1] - all[0] <= TOLERANCE_MS);
    }

    private OptionalLong keptOffsetMs() {
        return agreedOffsetMs.isPresent() ? agreedOffsetMs : toldOffsetMs;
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

    /** A time that is surely not behind. Only settled readings may outvote a clock. */
    public synchronized long latestMs() {
        long[] settled = times(Reading::settled);
        if (settled.length > 1) {
            return settled[settled.length - (settled.length < 3 ? 1 : 2)];
        }
        long[] all = times();
        long highestMs = all[all.length - 1];
        return settledOffsetMs.isEmpty()
                ? highestMs
                : Math.max(highestMs, monotonicMs.getAsLong() + settledOffsetMs.getAsLong());
    }

    /**
     * The time for dating things, and for telling what has ended. Of clocks that disagree with no majority, it follows the one
     * that has kept the time last agreed. Without such a time it takes the slower, since a fast date can do lasting harm.
     */
    public synchronized long commonMs() {
        if (isAgreed()) {
            return latestMs();
        }
        long[] all = times();
        if (keptOffsetMs().isEmpty()) {
            return all[(all.length - 1) / 2];
        }
        long keptMs = monotonicMs.getAsLong() + keptOffsetMs().getAsLong();
        return Longs.constrainToRange(keptMs, all[0], all[all.length - 1]);
    }

    private boolean isAgreed() {
        long[] settled = times(Reading::settled);
        return settled.length > 2 || (settled.length == 2 && settled[1] - settled[0] <= SLACK_MS);
    }

    /** How far this controller's clock is from the middle one. */
    public long offsetMs() {
        long[] times = times();
        return wallMs.getAsLong() - times[times.length / 2];
    }

    private long[] times() {
        return times(reading -> true);
    }

    private synchronized long[] times(Predicate<Reading> counts) {
        long nowMs = monotonicMs.getAsLong();
        readings.values().removeIf(reading -> nowMs - reading.atMs > FORGET_MS);
        return LongStream.concat(
                        LongStream.of(wallMs.getAsLong()),
                        readings.values().stream()
                                .filter(counts)
                                .mapToLong(reading -> reading.wallMs + nowMs - reading.atMs))
                .sorted()
                .toArray();
    }
}
