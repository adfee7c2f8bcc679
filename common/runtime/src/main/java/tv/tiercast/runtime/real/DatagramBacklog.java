package tv.tiercast.runtime.real;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Longs;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import tv.tiercast.runtime.Loop;

/**
 * The datagrams of a crowd, which have been read but not yet handled. It holds more than a socket does, and leaves out the
 * repeat of one that still waits, so a crowd's retries do not add to the work. See journal/a-crowd-renews.md.
 */
final class DatagramBacklog<T> {
    static final int MOST_WAITING = 65_536;

    private static final long SHORTEST_TURN_NANOS = 1_000_000;
    private static final long LONGEST_TURN_NANOS = 5_000_000;

    private final Loop loop;
    private final Consumer<T> handler;
    private Set<T> waiting = new LinkedHashSet<>();
    private long pausedNanos;

    DatagramBacklog(Loop loop, Consumer<T> handler) {
        this.loop = loop;
        this.handler = handler;
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** When it is full, the oldest is handled now. So only the kernel drops datagrams, and counts them. */
    void add(T datagram) {
        if (waiting.isEmpty()) {
            pause();
        }
        if (waiting.add(datagram) && waiting.size() > MOST_WAITING) {
            handleOldest();
        }
    }

    private void pause() {
        pausedNanos = loop.nowNanos();
        loop.schedule(0, NANOSECONDS, this::takeTurn); // unlike a task, a timer waits for a look at the sockets
    }

    /** It goes on for about as long as it has had to wait. */
    private void takeTurn() {
        long startNanos = loop.nowNanos();
        long turnNanos = Longs.constrainToRange(startNanos - pausedNanos, SHORTEST_TURN_NANOS, LONGEST_TURN_NANOS);
        do {
            handleOldest();
        } while (!waiting.isEmpty() && loop.nowNanos() - startNanos < turnNanos);
        if (waiting.isEmpty()) {
            waiting = new LinkedHashSet<>(); // a set never shrinks
        } else {
            pause();
        }
    }

    private void handleOldest() {
        Iterator<T> oldest = waiting.iterator();
        T datagram = oldest.next();
        oldest.remove();
        handler.accept(datagram);
    }
}
