package tv.tiercast.core.plan;

import com.sun.management.ThreadMXBean;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.SiteRecord;

/** One row of a benchmark: the CPU time and memory that each call took, and a hash by which to compare two builds' decisions. */
final class Timings {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final LongArrayList nanos = new LongArrayList();
    private long bytes;
    private long startNanos;
    private int decisions;

    void start() {
        bytes -= THREADS.getCurrentThreadAllocatedBytes();
        startNanos = THREADS.getCurrentThreadCpuTime();
    }

    void stop() {
        long elapsed = THREADS.getCurrentThreadCpuTime() - startNanos;
        bytes += THREADS.getCurrentThreadAllocatedBytes();
        nanos.add(elapsed);
    }

    /** The order of a record's changes plays no part. */
    void decided(SiteRecord record) {
        decisions *= 31;
        for (Change change : record.getChangesList()) {
            decisions += Arrays.hashCode(change.toByteArray());
        }
    }

    void print(String name) {
        long[] sorted = nanos.toLongArray();
        Arrays.sort(sorted);
        System.out.printf(
                "%-32s p50 %,8.1f us   p99 %,8.1f us   mean %,8.1f us %,9.1f KB   decisions %08x%n",
                name,
                sorted[sorted.length / 2] / 1e3,
                sorted[sorted.length * 99 / 100] / 1e3,
                Arrays.stream(sorted).sum() / 1e3 / sorted.length,
                bytes / 1e3 / sorted.length,
                decisions);
    }
}
