package tv.tiercast.api.server;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Notices that the process has stood still, as a stopped one or a frozen machine does. */
final class PauseWatch {
    static final long TICK_MS = 100;

    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** What lay in the sockets or the listen queue through a pause has been read this long after it. */
    private static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LongSupplier clockNanos;
    private long tickNanos;
    private long wokeNanos;
    private boolean hasPaused;

    PauseWatch(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        tickNanos = clockNanos.getAsLong();
    }

    /** Call it every {@link #TICK_MS}, on a thread that nothing else holds up. */
    synchronized void tick() {
        long nowNanos = clockNanos.getAsLong();
        if (nowNanos - tickNanos > PAUSE_NANOS) {
            hasPaused = true;
            wokeNanos = nowNanos;
        }
        tickNanos = nowNanos;
    }

    /** Whether a request may have been sent before the last pause ended. */
    synchronized boolean heldUp(long readNanos) {
        tick();
        return hasPaused && readNanos - wokeNanos < BACKLOG_NANOS;
    }
}
