package tv.tiercast.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.DiskFile;
import tv.tiercast.runtime.Loop;
import tv.tiercast.storage.LogRecovery.Segment;

/**
 * A log's files. The next one is filled with zeros ahead of time on the upkeep loop, so that a sync
 * overwrites blocks and waits for no file-system journal. Until it is ready the present one just grows. A log with a
 * reserve goes on writing into those zeros when there is no room for another file.
 */
final class Segments {
    private static final int FIRST_BYTES = 64 << 10;
    private static final int LARGEST_BYTES = 8 << 20;
    private static final int ZERO_STEP_BYTES = 512 << 10;

    private static final long RETRY_MS = 1_000;

    private final Disk disk;
    private final int reserveBytes;
    private final boolean seals;
    private final @Nullable LogCopy copy;
    private final SegmentNames names;
    private final Loop upkeep;
    private final Consumer<IOException> onFailure;

    // The writer's loop owns these.
    private Open current;
    private long offset;
    private long end;
    private @Nullable Segment finished;

    // The upkeep loop owns this.
    private final Deque<Segment> full = new ArrayDeque<>();

    private volatile @Nullable Open spare;
    private volatile long start;
    private volatile boolean stopped;

    private record Open(long number, DiskFile file, int zeroedBytes) {}

    Segments(
            Disk disk,
            SegmentNames names,
            LogRecovery.Result found,
            int reserveBytes,
            @Nullable LogCopy copy,
            Loop upkeep,
            Consumer<IOException> onFailure)
            throws IOException {
        this.disk = disk;
        this.reserveBytes = reserveBytes;
        this.seals = copy == null; // a copy too shows that a batch was durable
        this.copy = copy;
        this.names = names;
        this.upkeep = upkeep;
        this.onFailure = onFailure;
        start = found.start();
        full.addAll(found.segments());
        Segment last = full.pollLast();
        long number = last == null ? 1 : last.number();
        offset = last == null ? 0 : last.usedBytes();
        current = new Open(number, disk.open(names.of(number)), 0);
        end = found.end();
        if (seals && offset > 0) {
            seal();
        }
        disk.syncFolder();
        upkeep.execute(() -> prepare(number + 1, Math.max(FIRST_BYTES, reserveBytes)));
    }

    /** The position of the oldest record on disk. */
    long start() {
        return start;
    }

    /**
     * Writes a batch and waits until it is durable. A torn seal with a batch after it would read as damage, so a log with
     * seals leaves a file only between a batch and its seal, once another of that size would not fit.
     */
    void write(Batch batch) throws IOException {
        if (!seals) {
            makeRoomFor(batch.fileBytes());
        }
        ByteBuffer bytes = batch.encode(offset);
        current.file().write(offset, bytes);
        current.file().sync();
        if (copy != null) {
            copy.add(current.number(), offset, bytes.rewind());
        }
        offset += batch.fileBytes();
        end = batch.end();
        retireFinished();
        if (seals) {
            makeRoomFor(batch.fileBytes());
            seal();
        }
    }

    /** Writes where the next batch will go, and waits until it is durable. */
    void touch() throws IOException {
        if (!stopped) {
            if (seals) {
                seal();
            } else {
                current.file().write(offset, ByteBuffer.allocate(1));
            }
            current.file().sync();
        }
    }

    void dropBefore(long position) {
        upkeep.execute(() -> {
            try {
                while (!stopped && !full.isEmpty() && full.element().end() <= position) {
                    Segment oldest = full.remove();
                    if (copy != null) {
                        LogCopy.deleteFor(disk, names.of(oldest.number()));
                    }
                    disk.delete(names.of(oldest.number()));
                    disk.syncFolder(); // one at a time, or a crash could leave a hole in the log
                    start = oldest.end();
                }
            } catch (IOException e) {
                onFailure.accept(e);
            }
        });
    }

    /** No more files are made or deleted. Any thread may call it. */
    void stop() {
        stopped = true;
    }

    /** Call it on the writer's loop, after {@link #stop}. */
    void close() {
        close(current.file());
        upkeep.execute(() -> {
            if (copy != null) {
                copy.close();
            }
            Open unused = spare;
            if (unused != null) {
                close(unused.file());
            }
        });
    }

    private void close(@Nullable DiskFile file) {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            onFailure.accept(e);
        }
    }

    private void makeRoomFor(int bytes) throws IOException {
        Open next = spare;
        if (next != null && offset + bytes > current.zeroedBytes()) {
            finished = new Segment(current.number(), end, offset);
            current.file().close();
            current = next;
            spare = null;
            offset = 0;
        }
    }

    /** A file may be dropped only once the next has a durable batch, or a crash could leave the log without a position. */
    private void retireFinished() {
        Segment retired = finished;
        Open successor = current;
        finished = null;
        if (retired != null) {
            upkeep.execute(() -> {
                full.add(retired);
                prepare(successor.number() + 1, Math.min(LARGEST_BYTES, successor.zeroedBytes() * 2));
            });
        }
    }

    /**
     * An empty batch, which shows that the one before it was durable, so that damage to that cannot pass for a torn write.
     * It waits for no sync, and the next batch takes its place.
     */
    private void seal() throws IOException {
        current.file().write(offset, new Batch(end, List.of()).encode(offset));
    }

    private void prepare(long number, int bytes) {
        if (stopped) {
            return;
        }
        DiskFile file = null;
        try {
            file = disk.open(names.of(number));
            ByteBuffer zeros = ByteBuffer.allocate(Math.min(bytes, ZERO_STEP_BYTES));
            for (int at = 0; at < bytes; at += zeros.capacity()) {
                file.write(at, zeros.clear());
                file.sync(); // in steps, so that the log's own sync never queues behind much
            }
            disk.syncFolder();
            Open ready = new Open(number, file, bytes);
            upkeep.execute(() -> spare = ready);
        } catch (IOException e) {
            close(file);
            if (reserveBytes == 0) {
                onFailure.accept(e);
            } else {
                upkeep.schedule(RETRY_MS, MILLISECONDS, () -> prepare(number, bytes));
            }
        }
    }
}
