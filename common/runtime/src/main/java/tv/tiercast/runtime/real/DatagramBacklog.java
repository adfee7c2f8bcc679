package tv.tiercast.runtime.real;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Longs;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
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

    /** A request must hear something within 2 s, and is told that it is pending at once if it has waited for long. */
    private static final long LONGEST_WAIT_NANOS = 400_000_000;

    /** Even a turn for overdue datagrams must end, or a flood would hold up cuts. */
    private static final long OVERDUE_TURN_NANOS = 50_000_000;

    /** No answer to an older one would be in time, and to handle it would only make the rest late too. Its sender repeats it. */
    private static final long USELESS_AFTER_NANOS = 1_200_000_000;

    private final Loop loop;
    private final BooleanSupplier areRepeated;
    private final Consumer<T> handler;
    /** Each with the time when it was first read. */
    private Map<T, Long> waiting = new LinkedHashMap<>();

    private long pausedNanos;
    private long sharedNanos;

    /** Datagrams are given up only if they {@code areRepeated}. A report is not, and only the kernel's drops are counted. */
    DatagramBacklog(Loop loop, BooleanSupplier areRepeated, Consumer<T> handler) {
        this.areRepeated = areRepeated;
        this.loop = loop;
        this.handler = handler;
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** When it is full, the oldest is handled now. */
    void add(T datagram) {
        if (waiting.isEmpty()) {
            pause();
        }
        if (waiting.putIfAbsent(datagram, loop.nowNanos()) == null && waiting.size() > MOST_WAITING) {
            handleOldest();
        }
    }

    private void pause() {
        pausedNanos = loop.nowNanos();
        sharedNanos = pausedNanos;
        loop.schedule(0, NANOSECONDS, this::takeTurn); // unlike a task, a timer waits for a look at the sockets
    }

    /** Other work calls this between its steps. While datagrams are overdue, they get two thirds of the loop's time. */
    void takeShare() {
        long startNanos = loop.nowNanos();
        long shareNanos = Math.min(OVERDUE_TURN_NANOS, 2 * (startNanos - sharedNanos));
        // The last is left to the turn that is due.
        while (waiting.size() > 1 && isOverdue() && loop.nowNanos() - startNanos < shareNanos && !loop.isHurried()) {
            handleOldest();
        }
        sharedNanos = loop.nowNanos();
    }

    /** It goes on for about as long as it has had to wait, or longer if datagrams are overdue. */
    private void takeTurn() {
        long startNanos = loop.nowNanos();
        long turnNanos = Longs.constrainToRange(startNanos - pausedNanos, SHORTEST_TURN_NANOS, LONGEST_TURN_NANOS);
        do {
            handleOldest();
        } while (!waiting.isEmpty()
                && loop.nowNanos() - startNanos
                        < (loop.isHurried() ? SHORTEST_TURN_NANOS : isOverdue() ? OVERDUE_TURN_NANOS : turnNanos));
        if (waiting.isEmpty()) {
            waiting = new LinkedHashMap<>(); // a map never shrinks
        } else {
            pause();
        }
    }

    private boolean isOverdue() {
        return loop.nowNanos() - waiting.values().iterator().next() > LONGEST_WAIT_NANOS;
    }

    private void handleOldest() {
        Iterator<Map.Entry<T, Long>> entries = waiting.entrySet().iterator();
        Map.Entry<T, Long> oldest = entries.next();
        T datagram = oldest.getKey();
        boolean useless = loop.nowNanos() - oldest.getValue() > USELESS_AFTER_NANOS && areRepeated.getAsBoolean();
        entries.remove();
        if (!useless) {
            handler.accept(datagram);
        }
    }
}
