package tv.tiercast.runtime;

import java.util.SplittableRandom;

/** Spreads the timers of nodes that one event has started together. The clock's last digits are its only source of chance. */
public final class Jitter {
    private Jitter() {}

    /** Takes up to this share off a wait, so that the wait stays an upper bound. */
    public static long shorten(long ms, double share, long nowNanos) {
        return ms - (long) (ms * share * new SplittableRandom(nowNanos).nextDouble());
    }
}
