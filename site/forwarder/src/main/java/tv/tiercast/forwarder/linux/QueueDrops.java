package tv.tiercast.forwarder.linux;

import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Which interfaces' queues drop anything. A send does not show that: tbf takes a batch of which it drops a part, and other queues drop
 * at their head. One thread reads, and any may ask.
 */
public final class QueueDrops {
    /** Two readings a second apart, and the second until the next. */
    private static final long OLDEST_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Reading(long atNanos, Map<Integer, Integer> byInterface) {}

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

    /** Between the last two readings, unless those are old. */
    public boolean dropsAt(int interfaceIndex) {
        Period seen = period;
        int before = seen.first.byInterface.getOrDefault(interfaceIndex, 0);
        int after = seen.last.byInterface.getOrDefault(interfaceIndex, 0);
        // A count wraps, and falls when its queue is replaced.
        return after - before > 0 && System.nanoTime() - seen.first.atNanos <= OLDEST_NANOS;
    }

    private Reading take() {
        return new Reading(System.nanoTime(), kernel.droppedPackets());
    }
}
