package tv.tiercast.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;
import java.util.function.BooleanSupplier;
import tv.tiercast.runtime.Loop;

/**
 * A lane's regular chores, such as advancing each of its sites. They take milliseconds when surveys are due, so the sweep
 * stops often for the lane to read its sockets, and stands aside while a cut is under way.
 */
final class SiteSweep implements Runnable {
    private static final long SLICE_NANOS = 100_000;

    /** After this long it gives way to no cut, and goes on for as long at a time, so that an overloaded lane still does its chores. */
    private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(25);

    private final Loop loop;
    private final List<Runnable> chores;
    private final BooleanSupplier cutUnderWay;
    private int next;
    private long beganNanos;
    private boolean scheduled;

    SiteSweep(Loop loop, List<Runnable> chores, BooleanSupplier cutUnderWay) {
        this.loop = loop;
        this.chores = chores;
        this.cutUnderWay = cutUnderWay;
        next = chores.size();
    }

    /** Begins a sweep, or goes on with one that has stood aside. */
    void onTick() {
        if (next == chores.size()) {
            next = 0;
            beganNanos = loop.nowNanos();
        }
        if (!scheduled) {
            run();
        }
    }

    @Override
    public void run() {
        scheduled = false;
        long startNanos = loop.nowNanos();
        boolean patient = startNanos - beganNanos < PATIENCE_NANOS;
        if (patient && cutUnderWay.getAsBoolean()) {
            return;
        }
        while (next < chores.size()) {
            if (loop.nowNanos() - startNanos > (patient || loop.isHurried() ? SLICE_NANOS : PATIENCE_NANOS)) {
                scheduled = true;
                loop.schedule(0, NANOSECONDS, this); // unlike a task, a timer waits for a look at the sockets
                return;
            }
            chores.get(next++).run();
        }
    }
}
