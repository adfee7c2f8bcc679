package tv.tiercast.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.DiskFile;

/**
 * Reads a log back. A batch is written only after the one before it is durable, so unreadable bytes
 * with an intact batch after them are damage, and those with none are a torn write, which is cut off.
 * In a log with seals, an empty batch follows the last one as soon as that is durable.
 */
final class LogRecovery {
    private static final ByteBuffer ZEROS = ByteBuffer.allocate(4 << 10);

    private final Disk disk;
    private final SegmentNames names;
    private final WholeFiles way;
    private final AppendLog.InPlaceReader reader;
    private final List<Segment> segments = new ArrayList<>();
    private long start;
    private long end;
    private int lastBatchOffset;
    private @Nullable String unreadable;

    /** A file that holds batches up to log position {@code end}, in its first {@code usedBytes}. */
    record Segment(long number, long end, long usedBytes) {}

    /** What survived: positions from {@code start} to {@code end}, all durable. */
    record Result(long start, long end, List<Segment> segments) {}

    private LogRecovery(Disk disk, SegmentNames names, WholeFiles way, AppendLog.InPlaceReader reader) {
        this.way = way;
        this.disk = disk;
        this.names = names;
        this.reader = reader;
    }

    static Result run(Disk disk, SegmentNames names, AppendLog.Reader reader) throws IOException {
        return new LogRecovery(
                        disk, names, WholeFiles.COPIED, (at, record) -> reader.onRecord(at, WholeFiles.toArray(record)))
                .run();
    }

    static Result runInPlace(Disk disk, SegmentNames names, AppendLog.InPlaceReader reader) throws IOException {
        return new LogRecovery(disk, names, WholeFiles.MAPPED, reader).run();
    }

    private Result run() throws IOException {
        List<Long> unused = new ArrayList<>();
        for (long number : names.list(disk)) {
            int usedBytes = read(names.of(number));
            if (usedBytes == 0) {
                unused.add(number);
            } else {
                segments.add(new Segment(number, end, usedBytes));
            }
        }
        if (!segments.isEmpty()) {
            Segment last = segments.get(segments.size() - 1);
            try (DiskFile file = disk.open(names.of(last.number()))) {
                // After a failed sync the system may still show the last batch, and yet never write it unless told
                // again.
                ByteBuffer batch = ByteBuffer.allocate((int) last.usedBytes() - lastBatchOffset);
                file.read(lastBatchOffset, batch);
                file.write(lastBatchOffset, batch.flip());
                file.truncate(last.usedBytes());
                file.sync();
            }
        }
        for (long number : unused) {
            disk.delete(names.of(number));
        }
        disk.syncFolder();
        return new Result(start, end, segments);
    }

    private int read(String name) throws IOException {
        ByteBuffer bytes = way.read(disk, name);
        int offset = 0;
        for (Batch.Found batch = Batch.decode(bytes, 0); batch != null; batch = Batch.decode(bytes, offset)) {
            if (unreadable != null) {
                throw new DamagedFileException(unreadable, "it ends in bytes that fail their checksum");
            }
            if (segments.isEmpty() && offset == 0) {
                start = batch.position();
                end = start;
            }
            if (batch.position() != end) {
                throw new DamagedFileException(name, "position " + batch.position() + " follows " + end);
            }
            for (ByteBuffer record : batch.records()) {
                int span = Batch.span(record.remaining());
                reader.onRecord(end, record);
                end += span;
            }
            lastBatchOffset = offset;
            offset += batch.fileBytes();
        }
        for (int at = skipZeros(bytes, offset); at < bytes.limit(); at = skipZeros(bytes, at + 1)) {
            unreadable = name;
            if (Batch.decode(bytes, at) != null) {
                throw new DamagedFileException(name, "the bytes at offset " + offset + " fail their checksum");
            }
        }
        return offset;
    }

    /** Files are filled with zeros ahead of use. */
    private static int skipZeros(ByteBuffer bytes, int from) {
        for (int at = from; at < bytes.limit(); at += ZEROS.limit()) {
            int same = bytes.slice(at, bytes.limit() - at).mismatch(ZEROS);
            if (same >= 0 && same < ZEROS.limit()) {
                return at + same;
            }
        }
        return bytes.limit();
    }
}
