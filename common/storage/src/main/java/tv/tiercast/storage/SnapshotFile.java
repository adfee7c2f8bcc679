package tv.tiercast.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.DiskFile;

/**
 * A checksummed list of chunks that is replaced whole or not at all: magic, format, each chunk behind
 * its length, then a CRC-32C of all that. Later formats keep the first two and the last. Calls block.
 */
public final class SnapshotFile {
    private static final int MAGIC = 0xD7534E50;
    private static final int FORMAT = 1;

    /** The same layout, which releases up to 0.7.0 refuse. */
    private static final int GUARDED_FORMAT = 2;

    private static final int HEADER_BYTES = 8;
    private static final int SYNC_STEP_BYTES = 512 << 10;

    private SnapshotFile() {}

    /** Returns once the new contents are durable under that name. */
    public static void write(Disk disk, String name, List<ByteBuffer> chunks) throws IOException {
        write(disk, name, chunks, FORMAT);
    }

    /** The same, in a folder that releases up to 0.7.0 would misread, and so must not open. */
    public static void writeGuarded(Disk disk, String name, List<ByteBuffer> chunks) throws IOException {
        write(disk, name, chunks, GUARDED_FORMAT);
    }

    private static void write(Disk disk, String name, List<ByteBuffer> chunks, int format) throws IOException {
        long bytes = chunks.stream()
                .mapToLong(chunk -> Integer.BYTES + chunk.remaining())
                .sum();
        if (HEADER_BYTES + bytes + Integer.BYTES > WholeFiles.MAX_BYTES) {
            throw new IOException(name + " would be larger than " + WholeFiles.MAX_BYTES + " bytes");
        }
        String draft = name + ".draft";
        try (DiskFile file = disk.open(draft)) {
            file.truncate(0);
            Output out = new Output(file);
            out.putInt(MAGIC);
            out.putInt(format);
            for (ByteBuffer chunk : chunks) {
                out.putInt(chunk.remaining());
                out.put(chunk);
            }
            out.putInt((int) out.crc.getValue());
            file.sync();
        }
        disk.rename(draft, name);
        disk.syncFolder();
    }

    /** The chunks, or nothing if there is no such file. */
    public static Optional<List<byte[]>> read(Disk disk, String name) throws IOException {
        return read(disk, name, WholeFiles.COPIED)
                .map(chunks -> chunks.stream().map(WholeFiles::toArray).toList());
    }

    /** The same without copying them. See {@link DiskFile#map}. */
    public static Optional<List<ByteBuffer>> map(Disk disk, String name) throws IOException {
        return read(disk, name, WholeFiles.MAPPED);
    }

    private static Optional<List<ByteBuffer>> read(Disk disk, String name, WholeFiles way) throws IOException {
        if (!disk.list().contains(name)) {
            return Optional.empty();
        }
        ByteBuffer in = way.read(disk, name);
        int checkedBytes = in.limit() - Integer.BYTES;
        if (checkedBytes < HEADER_BYTES || in.getInt() != MAGIC) {
            throw new DamagedFileException(name, "it does not begin like a snapshot");
        }
        CRC32C crc = new CRC32C();
        crc.update(in.slice(0, checkedBytes));
        if (in.getInt(checkedBytes) != (int) crc.getValue()) {
            throw new DamagedFileException(name, "it fails its checksum");
        }
        int format = in.getInt();
        if (format != FORMAT && format != GUARDED_FORMAT) {
            throw new IOException(
                    name + " is in snapshot format " + format + "; this release reads up to " + GUARDED_FORMAT);
        }
        List<ByteBuffer> chunks = new ArrayList<>();
        while (in.position() < checkedBytes) {
            int length = in.getInt();
            chunks.add(in.slice(in.position(), length));
            in.position(in.position() + length);
        }
        return Optional.of(chunks);
    }

    /** Syncs in steps, so that a log on the same device never queues behind a whole snapshot. */
    private static final class Output {
        private final DiskFile file;
        private final CRC32C crc = new CRC32C();
        private long offset;
        private long synced;

        Output(DiskFile file) {
            this.file = file;
        }

        void putInt(int value) throws IOException {
            put(ByteBuffer.allocate(Integer.BYTES).putInt(0, value));
        }

        void put(ByteBuffer bytes) throws IOException {
            crc.update(bytes.duplicate());
            file.write(offset, bytes.duplicate());
            offset += bytes.remaining();
            if (offset - synced >= SYNC_STEP_BYTES) {
                file.sync();
                synced = offset;
            }
        }
    }
}
