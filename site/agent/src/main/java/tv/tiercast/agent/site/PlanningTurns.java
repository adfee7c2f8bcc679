package tv.tiercast.agent.site;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.function.IntConsumer;
import tv.tiercast.runtime.Loop;

/**
 * Shares a lane's time among the sites that have something to plan. The lane plans for a millisecond and then reads its
 * sockets, since otherwise it would lose reports and seem dead. If that keeps sites waiting, the next slice is longer: a crowd's
 * retries fill the sockets, and only answers end them. Cuts do not wait for a turn.
 */
public final class PlanningTurns {
    private static final long SLICE_NANOS = 1_000_000;
    private static final long LONGEST_SLICE_NANOS = 30_000_000;
    /** A slice is so many times as long as its sites have waited for it. */
    private static final int SHARE = 3;

    /** A slice also ends after so many records for each millisecond of it, which are then sent on their way. */
    private static final int RECORDS_PER_SLICE = 64;

    private final Loop loop;
    private final CutsFirst cuts;
    private final IntConsumer advance;
    private final Runnable flush;
    private final IntLinkedOpenHashSet waiting = new IntLinkedOpenHashSet();

    private boolean begun;
    private long beganNanos;
    private long endedNanos;
    private long sliceNanos;
    private int records;

    /** A site does what is due when it is given to {@code advance}. */
    public PlanningTurns(Loop loop, CutsFirst cuts, IntConsumer advance, Runnable flush) {
        this.loop = loop;
        this.cuts = cuts;
        this.advance = advance;
        this.flush = flush;
    }

    /** Whether the site may plan one more record now. If not, it is advanced again when its turn has come. */
    boolean take(int site) {
        begin(SLICE_NANOS);
        if (!hasTime()) {
            endedNanos = waiting.isEmpty() ? loop.nowNanos() : endedNanos;
            waiting.add(site);
            return false;
        }
        records++;
        return true;
    }

    /** Whether any site waits for its turn. */
    public boolean isBehind() {
        return !waiting.isEmpty();
    }

    private void begin(long lengthNanos) {
        if (!begun) {
            sliceNanos = lengthNanos;
            begun = true;
            beganNanos = loop.nowNanos();
            records = 0;
            cuts.afterwards(this::next);
        }
    }

    private boolean hasTime() {
        return !cuts.holdsLane()
                && !loop.isHurried()
                && (records == 0
                        || (records < RECORDS_PER_SLICE * sliceNanos / SLICE_NANOS
                                && loop.nowNanos() - beganNanos < sliceNanos));
    }

    private void next() {
        begun = false;
        if (waiting.isEmpty()) {
            return;
        }
        begin(Longs.constrainToRange(SHARE * (loop.nowNanos() - endedNanos), SLICE_NANOS, LONGEST_SLICE_NANOS));
        while (!waiting.isEmpty() && hasTime()) {
            advance.accept(waiting.removeFirstInt());
        }
        flush.run();
        endedNanos = loop.nowNanos();
    }
}
