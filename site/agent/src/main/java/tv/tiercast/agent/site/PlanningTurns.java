package tv.tiercast.agent.site;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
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

    /** A site that has waited so long plans a record at its next chance, however little of a core the lane has. Its raises are due too. */
    private static final long OVERDUE_NANOS = 400_000_000;

    private static final int NOBODY = -1;

    private final Loop loop;
    private final CutsFirst cuts;
    private final IntConsumer advance;
    private final Runnable flush;
    /** In the order of their turns, each with the time since when it has waited. */
    private final Int2LongLinkedOpenHashMap waiting = new Int2LongLinkedOpenHashMap();

    /** The site whose turn has come, until it asks for it. It keeps its place if other work has used the slice up by then. */
    private int called = NOBODY;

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
        called = site == called ? NOBODY : called;
        if (!hasTime() && !(isFree() && isOverdue(site))) {
            endedNanos = waiting.isEmpty() ? loop.nowNanos() : endedNanos;
            waiting.putIfAbsent(site, loop.nowNanos());
            return false;
        }
        waiting.remove(site);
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

    private boolean isOverdue(int site) {
        return waiting.containsKey(site) && loop.nowNanos() - waiting.get(site) > OVERDUE_NANOS;
    }

    private boolean isFree() {
        return !cuts.holdsLane() && !loop.isHurried();
    }

    private boolean hasTime() {
        return isFree()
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
            called = waiting.firstIntKey();
            advance.accept(called);
            waiting.remove(called); // it had nothing left to plan
        }
        flush.run();
        endedNanos = loop.nowNanos();
    }
}
