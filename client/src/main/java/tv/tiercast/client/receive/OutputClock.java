package tv.tiercast.client.receive;

import static tv.tiercast.client.receive.MediaFrame.TICKS_PER_MS;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;

/**
 * The clock of a paced stream. It runs evenly with the machine's, whichever tier is played, and some way behind the
 * sender's. It is slewed if that delay drifts out of bounds, and jumps only if the sender's time has.
 */
final class OutputClock {
    /** A frame is sent only once it is whole, and a key frame takes about this long to arrive. */
    static final long LEAST_DELAY_MS = 300;

    /** What a start from a cached key frame can lead to. */
    static final long MOST_DELAY_MS = 2_600;

    private static final long HOPELESS_DELAY_MS = 5_000;

    /** Longer than one tier waits for another, or a network holds a stream up. */
    private static final long LATE_FOR_MS = 1_500;

    /** A delay that is 2 ms out of bounds changes the rate by 10 in a million. */
    private static final double SLEW_PER_MS = 5e-6;
    /** What ISO/IEC 13818-1 allows. Only to keep up with the sender's own clock does it go further from the machine's. */
    private static final double MOST_SLEW = 30e-6;

    private final SenderDrift drift = new SenderDrift();
    private boolean running;
    private boolean jumped;
    private double aheadTicks;
    private long followedMs;
    private long punctualMs;

    boolean isRunning() {
        return running;
    }

    void set(long ticks, long atMs) {
        running = true;
        aheadTicks = (double) (ticks - atMs * TICKS_PER_MS);
        followedMs = atMs;
        punctualMs = atMs;
    }

    void jumpTo(long ticks, long atMs) {
        set(ticks, atMs);
        jumped = true;
    }

    /** Whether what its sender sent at this reading, and this time, can go out under it without a jump. */
    boolean reaches(long ticks, long sentMs) {
        long delayMs = delayMs(ticks, sentMs);
        return running && delayMs >= -LEAST_DELAY_MS && delayMs <= MOST_DELAY_MS + 2 * LEAST_DELAY_MS;
    }

    long ticksAt(long atMs) {
        return MediaFrame.wrapped(atMs * TICKS_PER_MS + (long) aheadTicks);
    }

    /** When it reads this, but within seconds of now, so that a damaged time holds nothing up for long. */
    long timeOf(long ticks, long nowMs) {
        return nowMs + Longs.constrainToRange(delayMs(ticks, nowMs), -HOPELESS_DELAY_MS, HOPELESS_DELAY_MS);
    }

    /** Takes note of a picture that has just come, and is to be sent by this reading. Returns whether the clock jumps ahead. */
    boolean follow(long ticks, long nowMs) {
        long delayMs = delayMs(ticks, nowMs);
        punctualMs = delayMs >= 0 || nowMs - followedMs > LATE_FOR_MS ? nowMs : punctualMs;
        if (delayMs > HOPELESS_DELAY_MS || nowMs - punctualMs > LATE_FOR_MS) {
            jumpTo(ticks - LEAST_DELAY_MS * TICKS_PER_MS, nowMs);
            return delayMs > 0;
        }
        long excessMs = delayMs - Longs.constrainToRange(delayMs, LEAST_DELAY_MS / 2, MOST_DELAY_MS);
        drift.onPicture((double) delayMs + aheadTicks / TICKS_PER_MS, nowMs);
        double slew = Doubles.constrainToRange(
                excessMs * SLEW_PER_MS, Math.min(-MOST_SLEW, drift.rate()), Math.max(MOST_SLEW, drift.rate()));
        aheadTicks += slew * Math.max(0, nowMs - followedMs) * TICKS_PER_MS;
        followedMs = nowMs;
        return false;
    }

    /** Whether it has jumped since the last call. */
    boolean takeJump() {
        boolean has = jumped;
        jumped = false;
        return has;
    }

    private long delayMs(long ticks, long nowMs) {
        return MediaFrame.since(ticksAt(nowMs), ticks) / TICKS_PER_MS;
    }
}
