package tv.tiercast.agent.web;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.viewer.TierInUse;
import tv.tiercast.agent.viewer.ViewerClock;
import tv.tiercast.protocol.viewer.Report;

/** What a web player wants, whether it came by HTTP, WebSocket or CMCD. With neither part it is a sign of life. */
record Call(
        @Nullable Wish wish,
        @Nullable Reading reading,
        @Nullable Wait checkIn,
        Cmcd.@Nullable Unmeasured unmeasured) {
    static final Call PING = new Call(null, null);

    Call(@Nullable Wish wish, @Nullable Reading reading) {
        this(wish, reading, null, null);
    }

    /** @param epoch the last that the player followed or was welcomed under; negative if it does not say */
    static Call checkInUnder(long epoch) {
        return new Call(null, null, new Wait(epoch < 0 ? 0 : ViewerClock.id(epoch, 0)), null);
    }

    boolean checksIn() {
        return checkIn != null;
    }

    boolean hasUndatedReading() {
        return reading != null && reading.clockId() == 0;
    }

    /** The same call, known only to have been sent after this {@link System#nanoTime}. */
    Call sentAfter(long nanos) {
        return sentAfter(nanos, nanos);
    }

    Call sentAfter(long wishNanos, long readingNanos) {
        return new Call(
                wish == null ? null : new Wish(wish.channel(), wish.device(), wish.id(), wishNanos),
                reading == null || !hasUndatedReading()
                        ? reading
                        : new Reading(reading.reportOnTier(), 0, reading.ageMs(), readingNanos),
                checkIn,
                unmeasured);
    }

    boolean hasUndatedWish() {
        return wish != null && wish.id() == null;
    }

    boolean leaves() {
        return wish != null && wish.channel() == 0;
    }

    static Call of(Cmcd.Finding finding) {
        return finding instanceof Throughput measured
                ? new Call(null, new Reading(measured::reportOn, 0, measured.ageMs(), System.nanoTime()))
                : new Call(null, null, null, (Cmcd.Unmeasured) finding);
    }

    /** The same for a call that says at what site time it was sent. */
    static Call of(Cmcd.Finding finding, long clockId, long sentMs) {
        if (!(finding instanceof Throughput measured)) {
            return of(finding);
        }
        long measuredMs = Math.max(0, sentMs - measured.ageMs());
        return new Call(
                null,
                new Reading(
                        tier -> measured.reportOn(tier).toBuilder()
                                .setMeasuredMs(measuredMs)
                                .build(),
                        clockId,
                        0,
                        0));
    }

    /**
     * At a standby: the player waits there to hear of a takeover.
     *
     * @param clockId a clock of the epoch that it knows; 0 if it names none
     */
    record Wait(long clockId) {}

    /**
     * A join, channel change or leave.
     *
     * @param id null to have the agent name the request
     * @param sentNanos as a {@link Reading}'s
     */
    record Wish(int channel, String device, @Nullable RequestId id, long sentNanos) {
        Wish(int channel, String device, @Nullable RequestId id) {
            this(channel, device, id, System.nanoTime());
        }

        /** Whether nothing bounds its wait, as behind a proxy. */
        boolean isOfAnyAge() {
            return NANOSECONDS.toMillis(System.nanoTime() - sentNanos) >= Reading.LONGEST_WAIT_MS;
        }

        boolean mayBeOlderThan(long us, long nowNanos) {
            return NANOSECONDS.toMicros(nowNanos - sentNanos) > us;
        }
    }

    /**
     * A measurement.
     *
     * @param reportOnTier given the tier that the viewer holds
     * @param clockId the clock of the report's own date; 0 to date it {@code ageMs} before {@code sentNanos}
     * @param sentNanos the earliest {@link System#nanoTime} at which it can have been sent; else that of its arrival
     */
    record Reading(Function<TierInUse, Report> reportOnTier, long clockId, long ageMs, long sentNanos) {
        /** It stands for a wait that nothing bounds. A longer one could overflow. */
        static final long LONGEST_WAIT_MS = 86_400_000;

        Reading(Report report, long clockId, long ageMs) {
            this(tier -> report, clockId, ageMs, System.nanoTime());
        }

        long ageNowMs() {
            return ageMs + waitedMs();
        }

        /** For how long it may have been on its way. */
        long waitedMs() {
            return NANOSECONDS.toMillis(System.nanoTime() - sentNanos);
        }
    }
}
