package tv.tiercast.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A file. A crash may lose any part of what was written since the last {@link #sync}. */
public interface DiskFile extends Closeable {
    long size() throws IOException;

    /** Fills the buffer, or throws {@link java.io.EOFException}. */
    void read(long position, ByteBuffer into) throws IOException;

    /** A copy of the whole file. */
    default ByteBuffer copy() throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(size()));
        read(0, bytes);
        return bytes.clear();
    }

    /**
     * The whole file, without a copy where that can be done: filling fresh memory is slower than reading. Use only bytes that
     * stay as they are. The buffer outlasts the file, whose space is not freed until it is collected.
     */
    default ByteBuffer map() throws IOException {
        return copy();
    }

    /** Writes all that remains in the buffer. */
    void write(long position, ByteBuffer from) throws IOException;

    void truncate(long size) throws IOException;

    /** Blocks until the contents and size are durable. */
    void sync() throws IOException;
}
