package tv.tiercast.api.service;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Sweeps of all the shards take turns once there are many shards. A sweep takes a slow answer for a lost quorum, so it must
 * not start its clock behind thousands of other sweeps' queries.
 */
final class SweepQueue {
    /** As many as a cluster can have shards. */
    private static final int QUERIES_AT_ONCE = 1024;

    private final Semaphore room = new Semaphore(QUERIES_AT_ONCE, true);
    private final Duration patience;

    SweepQueue(Duration patience) {
        this.patience = patience;
    }

    <T> T run(int shards, Supplier<T> sweep) {
        if (!Uninterruptibles.tryAcquireUninterruptibly(room, shards, patience)) {
            throw ApiException.unavailable("this controller is busy with other calls that read every shard; try again");
        }
        try {
            return sweep.get();
        } finally {
            room.release(shards);
        }
    }
}
