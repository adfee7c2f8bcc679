package tv.tiercast.cli.rehearsal;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * Keeps a rehearsal to the time that the machine can spare. A thread that has had to wait for a core has made another wait too,
 * so it then rests for much longer. Lowering its priority would instead hold up every safepoint. See journal/serving-first.md.
 */
final class SpareTime {
    private static final long REST_PER_WAIT = 20;

    /** A machine that calls for so long a rest has no idle core. */
    static final long LONGEST_REST_MS = 2_000;

    /** Longer than a scheduler's slice. */
    private static final long TRIAL_NANOS = 10_000_000;

    private final LongSupplier waitedNanos;
    private long seenNanos;

    /** @param waitedNanos for how long the calling thread has waited for a core in all */
    SpareTime(LongSupplier waitedNanos) {
        this.waitedNanos = waitedNanos;
    }

    /** For the work since the last call. */
    long restMs() {
        long beforeNanos = seenNanos;
        seenNanos = waitedNanos.getAsLong();
        return Math.min(LONGEST_REST_MS, NANOSECONDS.toMillis(REST_PER_WAIT * (seenNanos - beforeNanos)));
    }

    /** Whether the calling thread, if it computes for a moment, must wait for a core for half of that. */
    boolean findsMachineFull() {
        long beforeNanos = waitedNanos.getAsLong();
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < TRIAL_NANOS) {
            Thread.onSpinWait();
        }
        return 2 * (waitedNanos.getAsLong() - beforeNanos) > TRIAL_NANOS;
    }

    /** As Linux counts it; 0 elsewhere. */
    static long threadsWaitNanos() {
        try {
            return Long.parseLong(
                    Files.readString(Path.of("/proc/thread-self/schedstat")).split(" ", -1)[1]);
        } catch (IOException e) {
            return 0;
        }
    }
}
