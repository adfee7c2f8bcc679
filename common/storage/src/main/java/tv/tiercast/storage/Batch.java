package tv.tiercast.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The records of one write to the log: magic, checksum, length, position, then each record behind its
 * length. The checksum covers the batch's offset in its file, so a record's bytes cannot pass for a batch.
 *
 * @param position the log position of the first record
 */
record Batch(long position, List<byte[]> records) {
    static final int HEADER_BYTES = 20;
    private static final int MAGIC = 0xD74C4F47;
    private static final int CHECKED_FROM = 8;

    /** How far a record moves the log's position. */
    static int span(byte[] record) {
        return span(record.length);
    }

    static int span(int recordBytes) {
        return Integer.BYTES + recordBytes;
    }

    long end() {
        return position + bodyBytes();
    }

    int fileBytes() {
        return HEADER_BYTES + bodyBytes();
    }

    ByteBuffer encode(long offset) {
        ByteBuffer out = ByteBuffer.allocate(fileBytes());
        out.putInt(MAGIC).putInt(0).putInt(bodyBytes()).putLong(position);
        for (byte[] record : records) {
            out.putInt(record.length).put(record);
        }
        out.putInt(Integer.BYTES, checksum(out.slice(0, out.capacity()), offset));
        return out.flip();
    }

    /** A batch in a file, which holds its records. */
    record Found(long position, List<ByteBuffer> records, int fileBytes) {}

    /** The whole and intact batch at that offset of a file, if there is one. */
    static @Nullable Found decode(ByteBuffer file, int offset) {
        int room = file.limit() - offset - HEADER_BYTES;
        if (room < 0 || file.getInt(offset) != MAGIC) {
            return null;
        }
        int bodyBytes = file.getInt(offset + CHECKED_FROM);
        if (bodyBytes < 0
                || bodyBytes > room
                || file.getInt(offset + Integer.BYTES)
                        != checksum(file.slice(offset, HEADER_BYTES + bodyBytes), offset)) {
            return null;
        }
        ByteBuffer body = file.slice(offset + HEADER_BYTES, bodyBytes);
        List<ByteBuffer> records = new ArrayList<>();
        while (body.hasRemaining()) {
            int length = body.getInt();
            records.add(body.slice(body.position(), length));
            body.position(body.position() + length);
        }
        return new Found(file.getLong(offset + CHECKED_FROM + Integer.BYTES), records, HEADER_BYTES + bodyBytes);
    }

    private int bodyBytes() {
        int bytes = 0;
        for (byte[] record : records) {
            bytes += span(record);
        }
        return bytes;
    }

    private static int checksum(ByteBuffer batch, long offset) {
        CRC32C crc = new CRC32C();
        crc.update(batch.position(CHECKED_FROM));
        return (int) crc.getValue() ^ Long.hashCode(offset);
    }
}
