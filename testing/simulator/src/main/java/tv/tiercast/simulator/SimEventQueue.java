package tv.tiercast.simulator;

import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The queue of future events. A task cannot really block, so a blocking call instead puts the
 * running task ahead of the world's time, and whatever the task does next takes effect that much
 * later, unless its process has died by then. A plain field is no such effect: code that shares one
 * between loops must set it in a later task than the blocking call.
 */
final class SimEventQueue {
    private record Event(long atNanos, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atNanos != other.atNanos ? Long.compare(atNanos, other.atNanos) : Long.compare(order, other.order);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long nextOrder;
    private long steps;
    private @Nullable SimProcess running;
    private long blockedNanos;

    long nowNanos() {
        return nowNanos;
    }

    /** The time as the running task sees it. */
    long taskNanos() {
        return nowNanos + blockedNanos;
    }

    long steps() {
        return steps;
    }

    void at(long atNanos, Runnable action) {
        events.add(new Event(Math.max(atNanos, nowNanos), nextOrder++, action));
    }

    /** Runs the next event that is due by {@code endNanos}; without one, moves the clock there. */
    boolean step(long endNanos) {
        Event next = events.peek();
        if (next == null || next.atNanos > endNanos) {
            nowNanos = Math.max(nowNanos, endNanos);
            return false;
        }
        events.remove();
        nowNanos = next.atNanos;
        steps++;
        next.action.run();
        return true;
    }

    void beginTask(SimProcess process) {
        running = process;
    }

    /** Returns when the task really ends. */
    long endTask() {
        long endNanos = taskNanos();
        running = null;
        blockedNanos = 0;
        return endNanos;
    }

    /** Blocks the process's running task. Outside one, as in a node's constructor, it takes no time. */
    void block(SimProcess process, long nanos) {
        if (running == process) {
            blockedNanos += nanos;
        }
    }

    /** Carries out an effect of the running task at the task's own time. */
    void effect(Runnable effect) {
        SimProcess process = running;
        if (process == null || blockedNanos == 0) {
            effect.run();
        } else {
            at(taskNanos(), () -> process.whenAwake(effect));
        }
    }
}
