package tv.tiercast.controller.node;

import com.google.common.primitives.Longs;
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
    private record Reading(long wallMs, long atMs, long atOwnWallMs, boolean settled) {
        /** Whether our clock has since counted time that the monotonic one has not, as it does in a sleep. */
        boolean mayPredateASleep(long ownWallMs, long nowMs) {
            return (ownWallMs - atOwnWallMs) - (nowMs - atMs) > SLACK_MS;
        }

        boolean isBorneOutBy(long laterWallMs, long nowMs) {
            long gapMs = nowMs - atMs;
            return gapMs <= FORGET_MS
                    && (settled || gapMs >= EXCHANGE_MS / 2)
                    && Math.abs(laterWallMs - wallMs - gapMs) <= SLACK_MS / 2;
        }
    }

    private final LongSupplier wallMs;
    private final LongSupplier monotonicMs;
    private final Map<Integer, Reading> readings = new TreeMap<>();

    /** What {@link #commonMs} was at the last reading, less the monotonic clock. Empty until a time has been agreed. */
    private volatile OptionalLong commonOffsetMs = OptionalLong.empty();

    /** What {@link #highestMs} was, less the monotonic clock, when a reading last settled. */
    private OptionalLong settledOffsetMs = OptionalLong.empty();

    /** The same, from when the clocks last agreed or had a majority. */
    private OptionalLong agreedOffsetMs = OptionalLong.empty();

    /** The same, as another controller has kept it. It stands in until this one has seen the clocks agree. */
    private OptionalLong toldOffsetMs = OptionalLong.empty();

    /** This clock less the monotonic one, at the last reading. */
    private long leadWhenHeardMs;

    public ClusterClock(LongSupplier wallMs, LongSupplier monotonicMs) {
        this.wallMs = wallMs;
        this.monotonicMs = monotonicMs;
    }

    public synchronized void heard(int controller, long theirWallMs) {
        long nowMs = monotonicMs.getAsLong();
        Reading before = readings.get(controller);
        boolean settled = before != null && before.isBorneOutBy(theirWallMs, nowMs);
        readings.put(controller, new Reading(theirWallMs, nowMs, wallMs.getAsLong(), settled));
        leadWhenHeardMs = wallMs.getAsLong() - nowMs;
        if (settled) {
            settledOffsetMs = OptionalLong.of(highestMs() - nowMs);
            agreedOffsetMs = isAgreed() ? settledOffsetMs : agreedOffsetMs;
        }
        publish();
    }

    private void publish() {
        if (keptOffsetMs().isPresent()) {
            commonOffsetMs = OptionalLong.of(commonMs() - monotonicMs.getAsLong());
        }
    }

    /** Call it while the cluster has no other controller. This clock is then all that an operator can set. */
    public synchronized void onOnlyMember() {
        readings.clear();
        settledOffsetMs = OptionalLong.empty();
        agreedOffsetMs = OptionalLong.empty();
        toldOffsetMs = OptionalLong.empty();
        commonOffsetMs = OptionalLong.empty();
    }

    /** Takes the {@link #agreedMs} that came with the reading just {@link #heard}. */
    public synchronized void heardOfAgreement(int controller, long theirAgreedMs) {
        Reading reading = readings.get(controller);
        if (reading != null) {
            long offsetMs = theirAgreedMs - reading.atMs;
            // One that is not settled may have waited, and so be behind.
            toldOffsetMs =
                    OptionalLong.of(reading.settled ? offsetMs : Math.max(offsetMs, toldOffsetMs.orElse(offsetMs)));
            publish();
        }
    }

    /** The time on which the clocks last agreed or had a majority, counted on by the monotonic clock. */
    public synchronized OptionalLong agreedMs() {
        return keptOffsetMs().stream()
                .map(offsetMs -> monotonicMs.getAsLong() + offsetMs)
                .findAny();
    }

    /**
     * Whether the common time rests on more than one clock's word. A kept time needs one clock that still shows it, since a
     * sleep may have stopped the monotonic one.
     */
    public synchronized boolean isBorneOut() {
        long[] all = times(reading -> !reading.mayPredateASleep(wallMs.getAsLong(), monotonicMs.getAsLong()));
        if (keptOffsetMs().isEmpty()) {
            return all.length > 1 && all[all.length - 1] - all[0] <= TOLERANCE_MS;
        }
        long commonMs = commonMs();
        return LongStream.of(all).anyMatch(timeMs -> Math.abs(timeMs - commonMs) <= TOLERANCE_MS);
    }

    private OptionalLong keptOffsetMs() {
        return agreedOffsetMs.isPresent() ? agreedOffsetMs : toldOffsetMs;
    }

    /** This controller's time, unless the common one says that it is wrong. It takes no lock. */
    public long likeliestMs() {
        long ownMs = wallMs.getAsLong();
        OptionalLong offsetMs = commonOffsetMs;
        long commonMs = offsetMs.isEmpty() ? ownMs : monotonicMs.getAsLong() + offsetMs.getAsLong();
        return Math.abs(commonMs - ownMs) > SLACK_MS ? commonMs : ownMs;
    }

    /** A time that has surely come, or 0 if no second clock bears this one out. */
    public synchronized long earliestMs(int controllers) {
        long[] times = times();
        if (times.length < Math.min(2, controllers)) {
            return 0;
        }
        long secondMs = times[times.length < 3 ? 0 : 1];
        // The kept time and one clock outvote a slow one.
        long keptMs = Math.min(agreedMs().orElse(secondMs), times[times.length - 1]);
        return times.length == 2 && keptMs - secondMs > TOLERANCE_MS ? keptMs : secondMs;
    }

    /**
     * The time from which a duration counts, which errs so as to end nothing early. If none was ever agreed, it is the fastest
     * clock's. The agreed one stands still in a sleep, so it gives way to this clock and one other, and to this clock's leap
     * until another is heard.
     */
    public synchronized long latestMs() {
        if (keptOffsetMs().isEmpty()) {
            return highestMs();
        }
        long ownMs = wallMs.getAsLong();
        long nowMs = monotonicMs.getAsLong();
        long leapMs = ownMs - nowMs - leadWhenHeardMs;
        long[] all = times();
        long secondedMs = all.length < 2 ? Long.MIN_VALUE : Math.min(ownMs, all[all.length - 2]);
        long commonMs = commonMs();
        long laterMs = Math.max(commonMs + leapMs, secondedMs);
        return laterMs - commonMs > SLACK_MS ? laterMs : commonMs;
    }

    /** Only settled readings may outvote a clock. */
    private long highestMs() {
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
     * The time for dating things, and for telling what has ended. Without a majority it is the time last agreed, unless two
     * clocks both say that this is too early or too late. Without such a time it is the slower clock's, since a fast date can
     * do lasting harm.
     */
    public synchronized long commonMs() {
        if (isAgreed()) {
            return highestMs();
        }
        OptionalLong keptMs = agreedMs();
        if (keptMs.isEmpty()) {
            long[] all = times();
            return all[(all.length - 1) / 2];
        }
        long[] settled = times(Reading::settled);
        return settled.length < 2
                ? keptMs.getAsLong()
                : Longs.constrainToRange(keptMs.getAsLong(), settled[0], settled[settled.length - 1]);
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
