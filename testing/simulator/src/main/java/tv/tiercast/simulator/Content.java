package tv.tiercast.simulator;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A file's bytes. */
final class Content {
    private byte[] bytes = new byte[0];
    private int size;

    int size() {
        return size;
    }

    void read(int position, ByteBuffer into) {
        into.put(bytes, position, into.remaining());
    }

    void write(int position, byte[] data, int from, int length) {
        if (position + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(position + length, bytes.length * 2));
        }
        System.arraycopy(data, from, bytes, position, length);
        size = Math.max(size, position + length);
    }

    void truncate(int newSize) {
        if (newSize < size) {
            Arrays.fill(bytes, newSize, size, (byte) 0);
            size = newSize;
        }
    }

    void flip(int position, int mask) {
        if (position < size) {
            bytes[position] = (byte) (bytes[position] ^ mask);
        }
    }

    Content copy() {
        Content copy = new Content();
        copy.write(0, bytes, 0, size);
        return copy;
    }
}
