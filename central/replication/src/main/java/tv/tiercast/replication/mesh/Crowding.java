package tv.tiercast.replication.mesh;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Whether the loops that share a thread have more work than one thread does without delay. Any thread may call it. */
final class Crowding {
    /** Work that has piled up to this much, on a thread that may be busy for half of its time. */
    private static final long MOST_BACKLOG_NANOS = MILLISECONDS.toNanos(3);

    private static final long APART_NANOS = MILLISECONDS.toNanos(50);

    private long backlogNanos;
    private long reckonedNanos;
    private volatile long crowdedUntilNanos;

    Crowding(long nowNanos) {
        reckonedNanos = nowNanos;
        crowdedUntilNanos = nowNanos;
    }

    boolean isCrowded(long nowNanos) {
        return nowNanos - crowdedUntilNanos < 0;
    }

    synchronized void onTask(long startNanos, long endNanos) {
        long idleNanos = Math.max(0, startNanos - reckonedNanos);
        backlogNanos = Math.max(0, backlogNanos - idleNanos) + endNanos - startNanos;
        reckonedNanos = Math.max(reckonedNanos, endNanos);
        if (backlogNanos > MOST_BACKLOG_NANOS) {
            backlogNanos = MOST_BACKLOG_NANOS;
            crowdedUntilNanos = endNanos + APART_NANOS;
        }
    }
}
