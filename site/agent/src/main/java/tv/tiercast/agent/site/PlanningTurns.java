package tv.tiercast.agent.site;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.function.IntConsumer;
import tv.tiercast.runtime.Loop;

/**
 * Shares a lane's time among the sites that have something to plan. The lane plans for a millisecond and then reads its
 * sockets, since otherwise it would lose reports and seem dead. Cuts do not wait for a turn.
 */
public final class PlanningTurns {
    private static final long SLICE_NANOS = 1_000_000;

    /** A slice also ends after so many records, which are then sent on their way. */
    private static final int RECORDS_PER_SLICE = 64;

    private final Loop loop;
    private final IntConsumer advance;
    private final Runnable flush;
    private final IntLinkedOpenHashSet waiting = new IntLinkedOpenHashSet();

    private boolean begun;
    private long beganNanos;
    private int records;

    /** A site does what is due when it is given to {@code advance}. */
    public PlanningTurns(Loop loop, IntConsumer advance, Runnable flush) {
        this.loop = loop;
        this.advance = advance;
        this.flush = flush;
    }

    /** Whether the site may plan one more record now. If not, it is advanced again when its turn has come. */
    boolean take(int site) {
        begin();
        if (!hasTime()) {
            waiting.add(site);
            return false;
        }
        records++;
        return true;
    }

    private void begin() {
        if (!begun) {
            begun = true;
            beganNanos = loop.nowNanos();
            records = 0;
            loop.schedule(0, NANOSECONDS, this::next); // unlike a task, a timer waits for a look at the sockets
        }
    }

    private boolean hasTime() {
        return records == 0 || (records < RECORDS_PER_SLICE && loop.nowNanos() - beganNanos < SLICE_NANOS);
    }

    private void next() {
        begun = false;
        if (waiting.isEmpty()) {
            return;
        }
        begin();
        while (!waiting.isEmpty() && hasTime()) {
            advance.accept(waiting.removeFirstInt());
        }
        flush.run();
    }
}
