package tv.tiercast.replication.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tv.tiercast.replication.wire.DirectoryFile;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;
import tv.tiercast.storage.AppendLog;
import tv.tiercast.storage.DiskWatch;

/**
 * A running controller's disk: one log, and so one sync, for all shards, and a checkpoint for each. Any
 * thread may call it, and no call blocks. Files are written in the order of the calls.
 */
public final class NodeStore {
    private final Platform platform;
    private final DataFolder folder;
    private final DirectoryWriter directory;
    private final AppendLog log;
    private final DiskWatch watch;
    private final Map<Integer, StoredShard> found;
    private final Map<Integer, Long> neededFrom = new TreeMap<>();
    private final AtomicReference<@Nullable DirectoryFile> unsavedDirectory = new AtomicReference<>();

    // The upkeep loop owns this.
    private boolean discarded;

    private interface DiskWork {
        void run() throws IOException;
    }

    /** Reads the folder back. This does block. */
    public NodeStore(Platform platform, DataFolder folder, IntPredicate hasOtherCopies) throws IOException {
        this.platform = platform;
        this.folder = folder;
        directory = new DirectoryWriter(folder);
        Recovery recovery = new Recovery(folder, hasOtherCopies);
        log = recovery.run(platform);
        watch = new DiskWatch(log);
        found = recovery.shards();
        found.forEach(
                (shard, stored) -> neededFrom.put(shard, stored.checkpoint().getLogPosition()));
    }

    public AppendLog log() {
        return log;
    }

    public DiskWatch watch() {
        return watch;
    }

    /** Hands over the shards found on disk; a second call finds none. */
    public synchronized Map<Integer, StoredShard> takeFound() {
        Map<Integer, StoredShard> taken = new TreeMap<>(found);
        found.clear();
        return taken;
    }

    /** The log position for a checkpoint that is taken now. The log is kept from there on. */
    public synchronized long beginCheckpoint(int shard) {
        long position = log.end();
        neededFrom.putIfAbsent(shard, position);
        return position;
    }

    /** Writes a checkpoint, never before the log records that it stands for, then runs {@code done}. */
    public void saveCheckpoint(int shard, StoredShard stored, Loop loop, Runnable done) {
        later(() -> {
            folder.writeShard(shard, stored);
            release(shard, stored.checkpoint().getLogPosition());
            loop.execute(done);
        });
    }

    /** Deletes a shard's state, then runs {@code done}. */
    public void erase(int shard, Loop loop, Runnable done) {
        later(() -> {
            folder.deleteShard(shard);
            forget(shard);
            loop.execute(done);
        });
    }

    /** Sets every shard aside and saves the directory, so that the next start copies the shards. Then it stops the node. */
    public void discardAndStop(DirectoryFile file, String cause) {
        later(() -> {
            for (int shard : folder.shards()) {
                folder.setShardAside(shard);
            }
            directory.write(file);
            discarded = true;
            log.upkeepLoop().execute(() -> platform.fail(cause, new OperationFailedException(cause)));
        });
    }

    /** One that is still waiting for the disk is replaced, so that a slow disk keeps no queue of them. */
    public void saveDirectory(DirectoryFile file) {
        if (unsavedDirectory.getAndSet(file) == null) {
            later(() -> directory.write(requireNonNull(unsavedDirectory.getAndSet(null))));
        }
    }

    /** Runs the task once every file asked for so far is durable. */
    public void afterSaved(Loop loop, Runnable task) {
        later(() -> loop.execute(task));
    }

    public long freeBytes() {
        try {
            return folder.disk().freeBytes();
        } catch (IOException e) {
            return 0;
        }
    }

    private synchronized void release(int shard, long position) {
        neededFrom.put(shard, position);
        log.dropBefore(Collections.min(neededFrom.values()));
    }

    private synchronized void forget(int shard) {
        neededFrom.remove(shard);
    }

    private void later(DiskWork work) {
        log.afterSync(log.upkeepLoop(), () -> {
            try {
                if (!discarded) {
                    work.run();
                }
            } catch (IOException e) {
                platform.fail("cannot write to the data folder: " + e.getMessage(), e);
            }
        });
    }
}
