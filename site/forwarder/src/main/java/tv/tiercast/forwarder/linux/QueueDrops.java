package tv.tiercast.forwarder.linux;

import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * What each interface's queue drops. A send does not show that: tbf takes a batch of which it drops a part, and other queues drop
 * at their head. One thread reads, and any may ask.
 */
public final class QueueDrops {
    /** Two readings a second apart, and the second until the next. */
    private static final long OLDEST_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A queue's counts of packets, which wrap. */
    record Counts(int sent, int dropped) {}

    private record Reading(long atNanos, Map<Integer, Counts> byInterface) {}

    private record Period(Reading first, Reading last) {}

    private final KernelTrafficControl kernel = new KernelTrafficControl(new Netlink(Netlink.ROUTE));
    private volatile Period period;

    public QueueDrops() {
        Reading first = take();
        period = new Period(first, first);
    }

    /** Call it every second. */
    public void read() {
        Reading last = period.last;
        period = new Period(last, take());
    }

    /** Between the last two readings, or 0 if those are old. */
    public int lossPpm(int interfaceIndex) {
        Period seen = period;
        Counts before = seen.first.byInterface.get(interfaceIndex);
        Counts after = seen.last.byInterface.get(interfaceIndex);
        if (before == null || after == null || System.nanoTime() - seen.first.atNanos > OLDEST_NANOS) {
            return 0;
        }
        int sent = after.sent - before.sent;
        int dropped = after.dropped - before.dropped;
        // Counts fall when the queue is replaced.
        return sent < 0 || dropped <= 0 ? 0 : (int) (1_000_000L * dropped / ((long) sent + dropped));
    }

    private Reading take() {
        return new Reading(System.nanoTime(), kernel.queueCounts());
    }
}
