package tv.tiercast.simulator;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.SkewedClock;

/** A loop that wakes after a random delay, so that a node's loops interleave differently by seed. */
final class SimLoop implements Loop {
    /** Tasks keep their order only within a source: a link, a port, or the loop's own tasks and timers. */
    private record Ready(Object source, Runnable task) {}

    private final SimProcess process;
    private final SimEventQueue timeline;
    private final String name;
    private final ArrayDeque<Ready> ready = new ArrayDeque<>();
    private final Runnable wake = this::wake;
    private boolean waking;
    private long busyUntilNanos;

    SimLoop(SimProcess process, SimEventQueue timeline, String name) {
        this.process = process;
        this.timeline = timeline;
        this.name = name;
    }

    @Override
    public long nowNanos() {
        return process.clockOriginNanos() + clock().read(timeline.taskNanos());
    }

    @Override
    public void execute(Runnable task) {
        timeline.effect(() -> enqueue(this, task));
    }

    @Override
    public Timer schedule(long delay, TimeUnit unit, Runnable task) {
        return new SimTimer(task, -1).arm(unit.toNanos(delay));
    }

    @Override
    public Timer every(long period, TimeUnit unit, Runnable task) {
        if (period <= 0) {
            throw new IllegalArgumentException("a period must be positive");
        }
        return new SimTimer(task, unit.toNanos(period)).arm(unit.toNanos(period));
    }

    private SkewedClock clock() {
        return process.machine().clock();
    }

    /** Hands over an event from outside the process. It runs at once if the loop is idle. */
    void deliver(Object source, Runnable task) {
        if (!waking
                && process.isAwake()
                && busyUntilNanos <= timeline.nowNanos()
                && !process.machine().starves(name)) {
            run(task);
        } else {
            enqueue(source, task);
        }
    }

    void enqueue(Object source, Runnable task) {
        if (process.isAlive()) {
            ready.add(new Ready(source, task));
            wakeSoon(false);
        }
    }

    int backlog() {
        return ready.size();
    }

    /** @param inSpell it has a core, and keeps that while it has work */
    private void wakeSoon(boolean inSpell) {
        if (!waking) {
            waking = true;
            long waitNanos =
                    process.jitterNanos() + (inSpell ? 0 : process.machine().drawWaitForCoreNanos(name));
            timeline.at(Math.max(busyUntilNanos, timeline.nowNanos() + waitNanos), wake);
        }
    }

    private void wake() {
        if (!process.isAwake()) {
            process.whenAwake(this::wakeFromPause);
            return;
        }
        for (int left = ready.size(); left > 0 && process.isAwake() && busyUntilNanos <= timeline.nowNanos(); left--) {
            run(ready.remove().task);
        }
        waking = false;
        if (!ready.isEmpty()) {
            wakeSoon(true);
        }
    }

    /** A real loop drains one socket after another, so what piled up is not handled in the order of its arrival. */
    private void wakeFromPause() {
        IdentityHashMap<Object, Long> turns = new IdentityHashMap<>();
        ready.forEach(each -> turns.computeIfAbsent(each.source, source -> process.randomLong()));
        List<Ready> bySource = ready.stream()
                .sorted(Comparator.comparing(each -> turns.getOrDefault(each.source, 0L)))
                .toList();
        ready.clear();
        ready.addAll(bySource);
        timeline.at(timeline.nowNanos() + process.jitterNanos(), wake);
    }

    private void run(Runnable task) {
        timeline.beginTask(process);
        try {
            task.run();
        } catch (RuntimeException | AssertionError e) {
            process.fail("a task on loop " + name + " threw " + e, e);
        } finally {
            busyUntilNanos = timeline.endTask() + process.machine().taskNanos();
        }
    }

    private final class SimTimer implements Timer {
        private final Runnable task;
        private final long periodNanos;
        private final Runnable fire = this::fire;
        private final Runnable due = this::due;
        private long deadlineNanos;
        private boolean cancelled;

        SimTimer(Runnable task, long periodNanos) {
            this.task = task;
            this.periodNanos = periodNanos;
        }

        SimTimer arm(long delayNanos) {
            long waitNanos = Math.min(Math.max(0, delayNanos), Long.MAX_VALUE / 4);
            deadlineNanos = nowNanos() + waitNanos;
            // The same lateness for all keeps timers in the order of their deadlines.
            timeline.at(timeline.taskNanos() + clock().trueNanos(waitNanos) + 1_000, due);
            return this;
        }

        @Override
        public void cancel() {
            cancelled = true;
        }

        private void due() {
            if (!cancelled) {
                deliver(SimLoop.this, fire);
            }
        }

        private void fire() {
            if (!cancelled && nowNanos() < deadlineNanos) {
                arm(deadlineNanos - nowNanos()); // the clock has slowed or slept meanwhile
            } else if (!cancelled) {
                task.run();
                if (periodNanos > 0) {
                    arm(periodNanos);
                }
            }
        }
    }
}
