package tv.tiercast.controller.node;

import java.util.concurrent.TimeUnit;

/**
 * The rhythm of a busy controller's routine work. All its shards keep the same beat, so that their entries share
 * one fsync and one write to each peer, and a loop is woken once for many messages. Budget work keeps no beat.
 */
public final class Beat {
    private static final long PERIOD_NANOS = TimeUnit.MICROSECONDS.toNanos(Long.getLong("beatUs", 1000));

    private Beat() {}

    public static int in(int ms) {
        return (int) Math.max(1, ms * 1_000_000L / PERIOD_NANOS);
    }

    /** When the next beat falls whose number is a multiple of this one. */
    public static long nextOfEvery(long nanos, int beats) {
        return (Math.floorDiv(nanos, beats * PERIOD_NANOS) + 1) * beats * PERIOD_NANOS;
    }

    /** When the nth beat after this time falls. */
    public static long after(long nanos, int beats) {
        return (Math.floorDiv(nanos, PERIOD_NANOS) + beats) * PERIOD_NANOS;
    }
}
