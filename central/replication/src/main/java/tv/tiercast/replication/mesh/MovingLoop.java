package tv.tiercast.replication.mesh;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.Loop;

/**
 * A loop without a thread of its own. It runs on one that it shares with the other shards of its leader, so that their
 * entries share a frame and a sync, and on its home thread while that one is {@link Crowding crowded}.
 */
final class MovingLoop implements Loop {
    private final Loop shared;
    private final Loop home;
    private final Crowding crowding;
    private Stay stay;

    /** A spell on one thread. Its tasks wait until those of the spell before have run. */
    private static final class Stay {
        final Loop thread;
        /** Belongs to the thread. */
        final Queue<Runnable> early = new ArrayDeque<>(0);

        volatile boolean begun;
        // The lock guards these.
        int unfinished;

        @Nullable
        Stay next;

        Stay(Loop thread) {
            this.thread = thread;
        }
    }

    MovingLoop(Loop shared, Loop home, Crowding crowding) {
        this.shared = shared;
        this.home = home;
        this.crowding = crowding;
        stay = new Stay(shared);
        stay.begun = true;
    }

    @Override
    public long nowNanos() {
        return shared.nowNanos();
    }

    @Override
    public void execute(Runnable task) {
        Stay at = enter(threadAt(nowNanos()));
        at.thread.execute(() -> runOrKeep(at, task));
    }

    @Override
    public Timer schedule(long delay, TimeUnit unit, Runnable task) {
        return new Alarm(task, 0).set(unit.toNanos(delay));
    }

    @Override
    public Timer every(long period, TimeUnit unit, Runnable task) {
        return new Alarm(task, unit.toNanos(period)).set(unit.toNanos(period));
    }

    private synchronized Stay enter(Loop wanted) {
        if (!wanted.equals(stay.thread) && stay.begun) {
            Stay next = new Stay(wanted);
            next.begun = stay.unfinished == 0;
            stay.next = next;
            stay = next;
        }
        stay.unfinished++;
        return stay;
    }

    private void runOrKeep(Stay at, Runnable task) {
        if (at.begun) {
            run(at, task);
        } else {
            at.early.add(task);
        }
    }

    private void run(Stay at, Runnable task) {
        long startNanos = nowNanos();
        task.run();
        crowding.onTask(startNanos, nowNanos());
        Stay next = leave(at);
        if (next != null) {
            next.thread.execute(() -> {
                next.begun = true;
                while (!next.early.isEmpty()) {
                    run(next, next.early.remove());
                }
            });
        }
    }

    /** Returns the stay that may now begin, if any. */
    private synchronized @Nullable Stay leave(Stay at) {
        return --at.unfinished == 0 ? at.next : null;
    }

    private Loop threadAt(long nowNanos) {
        return crowding.isCrowded(nowNanos) ? home : shared;
    }

    private final class Alarm implements Timer {
        private final Runnable task;
        private final long periodNanos;
        private volatile boolean cancelled;
        private volatile @Nullable Timer timer;

        Alarm(Runnable task, long periodNanos) {
            this.task = task;
            this.periodNanos = periodNanos;
        }

        Alarm set(long delayNanos) {
            Loop thread = threadAt(nowNanos());
            timer = thread.schedule(delayNanos, TimeUnit.NANOSECONDS, () -> {
                Stay at = enter(threadAt(nowNanos()));
                if (at.thread.equals(thread)) {
                    runOrKeep(at, this::ring);
                } else {
                    at.thread.execute(() -> runOrKeep(at, this::ring));
                }
            });
            return this;
        }

        @Override
        public void cancel() {
            cancelled = true;
            Timer pending = timer;
            if (pending != null) {
                pending.cancel();
            }
        }

        private void ring() {
            if (!cancelled) {
                task.run();
                if (periodNanos > 0 && !cancelled) {
                    set(periodNanos);
                }
            }
        }
    }
}
