package tv.tiercast.runtime.real;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Function;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.SkewedClock;

/**
 * A Netty event loop. Tasks wait in a queue of our own and run in short turns, because Netty runs its
 * queue for up to a second before it looks at a socket again.
 */
@SuppressWarnings("FutureReturnValueIgnored") // tasks report their own failures, through guarded()
public final class RealLoop implements Loop {
    private static final long TURN_NANOS = 500_000;

    private final String name;
    private final EventLoop netty;
    private final BiConsumer<String, Throwable> onFailure;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean turnDue = new AtomicBoolean();
    private final Runnable turn = this::runTurn;
    private SkewedClock clock = new SkewedClock();
    private volatile boolean stopped;
    private volatile boolean hurried;

    RealLoop(String name, BiConsumer<String, Throwable> onFailure) {
        this.name = name;
        this.onFailure = onFailure;
        ThreadFactory threads = new ThreadFactoryBuilder()
                .setThreadFactory(new DefaultThreadFactory(name, true))
                .setUncaughtExceptionHandler((thread, error) -> failed(error))
                .build();
        this.netty = new SingleThreadIoEventLoop(null, threads, Transport.ioHandlers()) {
            // Netty's own queue spins until a writer that has claimed a slot fills it. A real-time reader would keep
            // that writer from the core.
            @Override
            protected Queue<Runnable> newTaskQueue(int unbounded) {
                return new ConcurrentLinkedQueue<>();
            }
        };
    }

    /** The event loop, for a Netty server that must share this loop's thread. */
    public EventLoop netty() {
        return netty;
    }

    @Override
    public long nowNanos() {
        return clock.read(System.nanoTime());
    }

    @Override
    public void setHurried(boolean on) {
        hurried = on;
    }

    @Override
    public boolean isHurried() {
        return hurried;
    }

    /** For fault tests. Call it before the loop is given work. */
    public void setClock(SkewedClock clock) {
        this.clock = clock;
    }

    @Override
    public void execute(Runnable task) {
        if (stopped) {
            return;
        }
        tasks.add(task);
        if (!turnDue.get() && turnDue.compareAndSet(false, true)) {
            afterTurn(turn);
        }
    }

    @Override
    public Timer schedule(long delay, TimeUnit unit, Runnable task) {
        return timer(task, run -> netty.schedule(run, clock.trueNanos(unit.toNanos(delay)), NANOSECONDS));
    }

    @Override
    public Timer every(long period, TimeUnit unit, Runnable task) {
        return timer(task, run -> netty.scheduleWithFixedDelay(run, period, period, unit));
    }

    private Timer timer(Runnable task, Function<Runnable, Future<?>> start) {
        try {
            Future<?> future = start.apply(() -> guarded(task));
            return () -> future.cancel(false);
        } catch (RejectedExecutionException closed) {
            return () -> {};
        }
    }

    /** Runs once the present turn or read ends, ahead of queued tasks. For flushing sockets. */
    void afterTurn(Runnable task) {
        try {
            netty.execute(() -> {
                try {
                    task.run();
                } catch (Error error) {
                    failed(error);
                }
            });
        } catch (RejectedExecutionException closed) {
            stopped = true;
        }
    }

    /** Runs a node's code. A throw stops the node. */
    void guarded(Runnable task) {
        if (stopped) {
            return;
        }
        try {
            task.run();
        } catch (Throwable error) {
            failed(error);
        }
    }

    void failed(Throwable error) {
        onFailure.accept("a task on loop " + name + " threw " + error, error);
    }

    boolean stopped() {
        return stopped;
    }

    Future<?> stop() {
        stopped = true;
        return netty.shutdownGracefully(0, 500, MILLISECONDS);
    }

    private void runTurn() {
        long end = System.nanoTime() + TURN_NANOS;
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            guarded(task);
            if (System.nanoTime() - end > 0 && !stopped) {
                // A scheduled task runs only after the next look at the sockets.
                netty.schedule(turn, 0, NANOSECONDS);
                return;
            }
        }
        turnDue.set(false);
        if (!tasks.isEmpty() && turnDue.compareAndSet(false, true)) {
            afterTurn(turn);
        }
    }
}
