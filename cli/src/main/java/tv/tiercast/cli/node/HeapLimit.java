package tv.tiercast.cli.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import tv.tiercast.cli.HeapHeadroom;

/**
 * Keeps the heap in proportion to what the node holds, so that one set of options suits one site and hundreds. Left to
 * itself, a concurrent collector fills the heap with garbage up to its hard limit. See journal/a-sites-memory.md.
 */
final class HeapLimit {
    private static final long MB = 1 << 20;
    private static final long PERIOD_MS = 50;

    /** What a process with one usual site holds after a collection, at most. */
    private static final long BASE_BYTES = 32 * MB;

    private static final long LEAST_ROOM_BYTES = 10 * MB;

    /** More viewers also make more garbage, so collections stay about as far apart. */
    private static final int ROOM_PER_BYTE = 4;

    private volatile long limitBytes = Long.MAX_VALUE;

    private HeapLimit() {}

    /** A heap that an operator has sized, or whose collector would stop the node, gets no limit, only {@link HeapHeadroom}. */
    static HeapLimit keep() {
        HeapLimit limit = new HeapLimit();
        MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
        boolean concurrent = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .anyMatch(collector -> collector.getName().endsWith(" Cycles"));
        if (concurrent && heap.getInit() < 2 * BASE_BYTES) {
            Thread thread = new Thread(limit::watch, "heap");
            thread.setDaemon(true);
            thread.start();
        } else {
            HeapHeadroom.keep();
        }
        return limit;
    }

    /** Work that can wait should do so now, or the heap will grow for it while it is being collected. */
    boolean isExceeded() {
        return usedBytes() > limitBytes;
    }

    private void watch() {
        limitBytes = LEAST_ROOM_BYTES;
        while (true) {
            if (isExceeded()) {
                System.gc();
                long heldBytes = usedBytes();
                limitBytes = heldBytes + LEAST_ROOM_BYTES + ROOM_PER_BYTE * Math.max(0, heldBytes - BASE_BYTES);
            }
            Uninterruptibles.sleepUninterruptibly(PERIOD_MS, MILLISECONDS);
        }
    }

    private static long usedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
