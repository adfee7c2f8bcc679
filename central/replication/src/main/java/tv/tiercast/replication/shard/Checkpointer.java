package tv.tiercast.replication.shard;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.replication.ShardMachine;
import tv.tiercast.replication.store.NodeStore;
import tv.tiercast.replication.store.StoredShard;
import tv.tiercast.replication.wire.Checkpoint;

/**
 * Saves a shard's snapshot once its log has outgrown the last one or a part of it, which bounds both the bytes written
 * and the time to restart; and when a quiet shard keeps the shared log from being cut.
 */
final class Checkpointer {
    private static final long LEAST_BYTES = 64 << 10;
    private static final long LEAST_GAP_MS = 2_000;

    // A byte of log takes longer to load than one of a snapshot, so after this long a part of that size is enough.
    private static final long UNHURRIED_MS = 20_000;
    private static final int UNHURRIED_PARTS = 4;

    private static final long MAX_ENTRIES = 20_000;
    private static final long LEAST_SHARED_LOG_BYTES = 4 << 20;
    private static final long SHARED_LOG_SNAPSHOTS = 32;

    private final ReplicaContext shard;
    private final AbsencePledges absencePledges;
    private final NodeStore store;
    private final double stagger;
    private long snapshotBytes;
    private long logPosition;
    private long appliedIndex;
    private long loggedBytes;
    private long savedMs;
    private int unsaved;
    private @Nullable ChunkPump pump;

    /** {@code stagger}, from 1 to 2, keeps shards and replicas from all saving at once. */
    Checkpointer(
            ReplicaContext shard, AbsencePledges absencePledges, NodeStore store, StoredShard stored, double stagger) {
        this.shard = shard;
        this.absencePledges = absencePledges;
        this.store = store;
        this.stagger = stagger;
        note(stored);
        loggedBytes = stored.checkpoint().getSerializedSize();
    }

    void onLogged(int bytes) {
        loggedBytes += bytes;
    }

    void tick(ShardMachine machine) {
        if (pump == null && unsaved == 0 && !shard.loader.isBehind() && isDue()) {
            Checkpoint checkpoint = begin();
            List<ByteString> chunks = new ArrayList<>();
            pump = new ChunkPump(shard.loop, machine, () -> true, (some, last) -> {
                chunks.addAll(some);
                if (last) {
                    pump = null;
                    save(new StoredShard(checkpoint, chunks), () -> {});
                }
            });
        }
    }

    /** Saves the leader's snapshot, which has just replaced the log. */
    void saveInstalled(List<ByteString> chunks, Runnable done) {
        stop();
        save(new StoredShard(begin(), chunks), done);
    }

    void stop() {
        if (pump != null) {
            pump.stop();
            pump = null;
        }
    }

    private boolean isDue() {
        long applied = shard.raft.commitIndex();
        if (applied == 0 || shard.nowMs() - savedMs < LEAST_GAP_MS * stagger) {
            return false;
        }
        long mostBytes =
                shard.nowMs() - savedMs < UNHURRIED_MS * stagger ? snapshotBytes : snapshotBytes / UNHURRIED_PARTS;
        return (applied > appliedIndex && loggedBytes > Math.max(LEAST_BYTES, mostBytes) * stagger)
                || applied - appliedIndex > MAX_ENTRIES * stagger
                || store.log().end() - logPosition
                        > Math.max(LEAST_SHARED_LOG_BYTES, snapshotBytes * SHARED_LOG_SNAPSHOTS) * stagger;
    }

    private Checkpoint begin() {
        loggedBytes = 0;
        return shard.raft.checkpoint().toBuilder()
                .setPledges(absencePledges.pledges())
                .setLogPosition(store.beginCheckpoint(shard.number))
                .build();
    }

    private void save(StoredShard stored, Runnable done) {
        unsaved++;
        note(stored);
        store.saveCheckpoint(shard.number, stored, shard.loop, () -> {
            unsaved--;
            savedMs = shard.nowMs();
            done.run();
        });
    }

    private void note(StoredShard stored) {
        snapshotBytes = stored.chunks().stream().mapToLong(ByteString::size).sum();
        logPosition = stored.checkpoint().getLogPosition();
        appliedIndex = stored.checkpoint().getApplied().getIndex();
    }
}
