package tv.tiercast.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Urgency;

/**
 * A checksummed log of records, which any thread may append to. All that arrives during one sync is
 * written with the next. A crash keeps a prefix of the records, and by default a failed write stops the node.
 *
 * <p>Positions count bytes since the log began. The usual way to bound a log is to note {@link #end},
 * write the state to a {@link SnapshotFile} after {@link #afterSync}, then {@link #dropBefore} it.
 */
public final class AppendLog {
    // After a slow sync the log lingers, so that the next sync takes what its waiters append in response.
    private static final long SLOW_SYNC_NANOS = MILLISECONDS.toNanos(32);
    private static final long LONGEST_LINGER_NANOS = MILLISECONDS.toNanos(25);

    private static final int BATCH_BYTES = 8 << 20;
    private static final long MAX_BACKLOG_BYTES = 512 << 20;

    private final Consumer<IOException> onFailure;
    private final Loop writer;
    private final Loop upkeep;
    private final Segments segments;
    private final AbandonedEnd abandonedEnd;
    private final Queue<byte[]> unwritten = new ArrayDeque<>();
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private long end;
    private long durable;
    private boolean writing;
    private boolean releasing;
    private boolean abandoned;
    private volatile long syncNanos;
    private volatile long finishedWrites;
    private volatile long lastFinishedMs;

    /** Receives the records found on disk, oldest first. */
    public interface Reader {
        void onRecord(long position, byte[] record) throws IOException;
    }

    /** The same without copies, from files that {@link tv.tiercast.runtime.DiskFile#map} has mapped. */
    public interface InPlaceReader {
        void onRecord(long position, ByteBuffer record) throws IOException;
    }

    /** The loops on which a log waits for its disk. A log that replaces another may take over its loops. */
    public record Loops(Loop writer, Loop upkeep) {
        public static Loops named(String name, Platform platform) {
            return new Loops(platform.newLoop(name + "-sync", Urgency.STORING), platform.newLoop(name + "-upkeep"));
        }
    }

    private record Waiter(long position, Loop loop, Runnable task) {}

    private AppendLog(
            Disk disk,
            String name,
            LogRecovery.Result found,
            int reserveBytes,
            @Nullable LogCopy copy,
            Loops loops,
            Consumer<IOException> onFailure)
            throws IOException {
        this.onFailure = onFailure;
        end = found.end();
        durable = end;
        writer = loops.writer();
        upkeep = loops.upkeep();
        lastFinishedMs = writer.nowMs();
        abandonedEnd = new AbandonedEnd(disk, new SegmentNames(name));
        segments = new Segments(disk, new SegmentNames(name), found, reserveBytes, copy, upkeep, onFailure);
    }

    /**
     * Reads the log of that name, or starts one. A last write that was torn is cut off. Each write is sealed once it is durable, so
     * that damage to it is reported.
     *
     * @throws DamagedFileException after giving the reader the records that precede the damage
     */
    public static AppendLog open(Platform platform, Disk disk, String name, InPlaceReader reader) throws IOException {
        LogRecovery.Result found = LogRecovery.runInPlace(disk, new SegmentNames(name), reader);
        return new AppendLog(
                disk,
                name,
                found,
                0,
                null,
                Loops.named(name, platform),
                error -> platform.fail("cannot write the " + name + " log: " + error.getMessage(), error));
    }

    /**
     * The same for a node that can do without its log. On a failure, which any thread may report, it calls {@link #abandon}.
     * Such a node has no peer with the same log, so it keeps a {@link LogCopy}, and only damage to both is reported.
     *
     * @param reserveBytes taken from the disk beforehand, so that this much can be written after the disk has filled
     */
    public static AppendLog open(
            Loops loops, Disk disk, String name, int reserveBytes, Reader reader, Consumer<IOException> onFailure)
            throws IOException {
        LogCopy copy = new LogCopy(disk, new SegmentNames(name), loops.upkeep());
        copy.mend();
        List<IOException> failedSyncs = new AbandonedEnd(disk, new SegmentNames(name)).enforce();
        LogRecovery.Result found = LogRecovery.run(disk, new SegmentNames(name), reader);
        if (!failedSyncs.isEmpty()) {
            throw failedSyncs.get(0);
        }
        return new AppendLog(disk, name, found, reserveBytes, copy, loops, onFailure);
    }

    /**
     * Writes and deletes nothing more. From now on {@link #afterSync} does not wait, nor do the tasks that it holds. The records
     * that are not yet durable will not be read back, if the disk takes a note of that.
     *
     * @param spare writes that note, since the log's own loops may hang. Let it finish before the log is opened again.
     */
    public void abandon(Loop spare) {
        synchronized (this) {
            if (abandoned) {
                return;
            }
            abandoned = true;
            unwritten.clear();
            segments.stop();
            writer.execute(segments::close);
            if (durable < end) {
                long position = durable;
                spare.execute(() -> abandonedEnd.mark(position));
            }
        }
        releaseWaiters();
    }

    /** Renames the files of a log that is not open to {@code *.damaged}, so that the next one starts empty. */
    public static void setAside(Disk disk, String name) throws IOException {
        SegmentNames names = new SegmentNames(name);
        for (long number : names.list(disk)) {
            LogCopy.deleteFor(disk, names.of(number));
            disk.rename(names.of(number), names.of(number) + ".damaged");
        }
        disk.syncFolder();
    }

    /** Queues a record, which the caller must not change afterwards. */
    public void append(byte[] record) {
        enqueue(record);
        startWriting();
    }

    /** The same, but the write may wait for the loop's queued tasks, so that one sync takes their records too. */
    public void append(byte[] record, Loop loop) {
        enqueue(record);
        loop.execute(this::startWriting);
    }

    /** Queues several records before it starts a write, so that one sync can take them all. */
    public void appendAll(List<byte[]> records) {
        records.forEach(this::enqueue);
        startWriting();
    }

    /** No thread is woken under the lock, which it would at once wait for. */
    private void startWriting() {
        synchronized (this) {
            if (writing || unwritten.isEmpty()) {
                return;
            }
            writing = true;
        }
        writer.execute(this::write);
    }

    private synchronized void enqueue(byte[] record) {
        if (end - durable > MAX_BACKLOG_BYTES) {
            onFailure.accept(new IOException("the disk has fallen " + (MAX_BACKLOG_BYTES >> 20) + " MiB behind"));
        }
        if (abandoned) {
            return;
        }
        unwritten.add(record);
        end += Batch.span(record);
    }

    /** Gives the task to the loop once every record appended so far is durable. Tasks keep their order. */
    public synchronized void afterSync(Loop loop, Runnable task) {
        if ((durable == end || abandoned) && !releasing && waiters.isEmpty()) {
            loop.execute(task);
        } else {
            waiters.add(new Waiter(end, loop, task));
        }
    }

    /** The position of the oldest record kept. */
    public long start() {
        return segments.start();
    }

    /** The position that the next record will get. */
    public synchronized long end() {
        return end;
    }

    /** Lets the files that hold only records before that position be deleted. */
    public void dropBefore(long position) {
        segments.dropBefore(position);
    }

    /** A loop that may block on the disk without holding up the log: the place to write snapshots. */
    public Loop upkeepLoop() {
        return upkeep;
    }

    /** How long the last write took to become durable. */
    public long lastSyncNanos() {
        return syncNanos;
    }

    /** The time since a write last became durable. Under a {@link DiskWatch} it stays short while the disk is well. */
    public long silentMs() {
        return Math.max(0, writer.nowMs() - lastFinishedMs);
    }

    /** Changes whenever a write has become durable. */
    long finishedWrites() {
        return finishedWrites;
    }

    synchronized boolean isWaitingForDisk() {
        return durable < end;
    }

    /** Makes a write that adds nothing to the log, to learn whether the disk still answers. */
    void probe() {
        writer.execute(() -> {
            try {
                segments.touch();
                writer.execute(this::countWrite);
            } catch (IOException e) {
                onFailure.accept(e);
            }
        });
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // only the writer's loop changes it
    private void countWrite() {
        finishedWrites++;
        lastFinishedMs = writer.nowMs();
    }

    private void write() {
        Batch batch = takeBatch();
        if (batch.records().isEmpty()) {
            return; // abandoned
        }
        long began = writer.nowNanos();
        try {
            segments.write(batch);
        } catch (IOException e) {
            onFailure.accept(e);
            return;
        }
        syncNanos = writer.nowNanos() - began;
        writer.execute(() -> onDurable(batch.end())); // a task of its own, so that simulated time has passed too
    }

    private synchronized Batch takeBatch() {
        List<byte[]> records = new ArrayList<>();
        for (long bytes = 0; bytes < BATCH_BYTES && !unwritten.isEmpty(); ) {
            bytes += Batch.span(unwritten.element());
            records.add(unwritten.remove());
        }
        return new Batch(durable, records);
    }

    private void onDurable(long position) {
        synchronized (this) {
            durable = position;
        }
        countWrite();
        releaseWaiters();
        if (syncNanos < SLOW_SYNC_NANOS) {
            writeIfDue();
        } else {
            writer.schedule(Math.min(LONGEST_LINGER_NANOS, syncNanos / 16), NANOSECONDS, this::writeIfDue);
        }
    }

    private synchronized void writeIfDue() {
        writing = !unwritten.isEmpty();
        if (writing) {
            writer.execute(this::write);
        }
    }

    private void releaseWaiters() {
        for (Waiter waiter = nextReleased(false); waiter != null; waiter = nextReleased(true)) {
            waiter.loop().execute(waiter.task());
        }
    }

    /** One thread at a time releases them, which keeps their order. */
    private synchronized @Nullable Waiter nextReleased(boolean ownTurn) {
        if (releasing && !ownTurn) {
            return null;
        }
        releasing = !waiters.isEmpty() && (abandoned || waiters.element().position() <= durable);
        return releasing ? waiters.remove() : null;
    }
}
