package tv.tiercast.runtime;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * One thread of control. Tasks run one at a time, and those given by one thread run in order. Any
 * thread may give it tasks. A task that throws stops the node.
 */
public interface Loop extends Executor {
    /** A monotonic clock, shared by all loops of one node, with an arbitrary origin. */
    long nowNanos();

    /** While this is on, work that may take long turns takes short ones, so that the sockets are read soon. Any thread may call it. */
    default void setHurried(boolean on) {}

    default boolean isHurried() {
        return false;
    }

    default long nowMs() {
        return Math.floorDiv(nowNanos(), 1_000_000L);
    }

    /** Queues the task; it never runs inside this call. */
    @Override
    void execute(Runnable task);

    Timer schedule(long delay, TimeUnit unit, Runnable task);

    /** Runs the task with this pause between runs, so a stalled loop does not bunch them. */
    Timer every(long period, TimeUnit unit, Runnable task);

    /** A scheduled task. */
    interface Timer {
        void cancel();
    }
}
