package tv.tiercast.agent;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import tv.tiercast.runtime.Loop;

/** A loop whose time and timers a test drives by hand. */
public class HandLoop implements Loop {
    protected final Queue<Runnable> timers = new ArrayDeque<>();
    protected long nowNanos;
    private boolean hurried;

    @Override
    public void setHurried(boolean on) {
        hurried = on;
    }

    @Override
    public boolean isHurried() {
        return hurried;
    }

    @Override
    public long nowNanos() {
        return nowNanos;
    }

    @Override
    public void execute(Runnable task) {
        throw new AssertionError("a task would run before the sockets are read");
    }

    @Override
    public Timer schedule(long delay, TimeUnit unit, Runnable task) {
        timers.add(task);
        return () -> timers.remove(task);
    }

    @Override
    public Timer every(long period, TimeUnit unit, Runnable task) {
        throw new UnsupportedOperationException();
    }
}
