package tv.tiercast.runtime.real;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayDeque;
import tv.tiercast.runtime.Loop;

/**
 * The callers whose handshakes a loop has yet to begin. If a whole fleet's advanced together, all would time out half done, and
 * open links would wait for them. So the loop begins one in each of its turns, and reads every socket in between. The newest
 * goes first, since it has the most time left. It belongs to the loop.
 */
final class HandshakeQueue {
    private static final long LONGEST_SHARE_NANOS = 100_000_000;

    private final Loop loop;
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
    private boolean due;
    private long scheduledNanos;

    HandshakeQueue(Loop loop) {
        this.loop = loop;
    }

    void add(Runnable begin) {
        waiting.addLast(begin);
        scheduleNext();
    }

    /** For a caller that has gone, or can wait no longer. */
    void remove(Runnable begin) {
        waiting.removeFirstOccurrence(begin);
    }

    private void scheduleNext() {
        if (!due && !waiting.isEmpty()) {
            due = true;
            scheduledNanos = loop.nowNanos();
            // A timer waits for the next turn, whereas a plain task would run in this one.
            loop.schedule(0, NANOSECONDS, this::beginNext);
        }
    }

    private void beginNext() {
        due = false;
        long nowNanos = loop.nowNanos();
        long untilNanos = nowNanos + Math.min(LONGEST_SHARE_NANOS, nowNanos - scheduledNanos);
        do {
            Runnable newest = waiting.pollLast();
            if (newest != null) {
                newest.run();
            }
        } while (!waiting.isEmpty() && loop.nowNanos() < untilNanos);
        scheduleNext();
    }
}
