package tv.tiercast.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Tells from a datagram's bytes whether it may wait to be read. It is a tree of tests, simple enough for the kernel to
 * run. A datagram that is too short for a test may not wait.
 *
 * @param offset of the byte to test; one below zero counts from the end
 */
public record DatagramSieve(
        int offset,
        int mask,
        int value,
        @Nullable DatagramSieve then,
        @Nullable DatagramSieve otherwise) {
    public static final DatagramSieve AT_ONCE = new DatagramSieve(0, 0, 0, null, null);
    public static final DatagramSieve MAY_WAIT = new DatagramSieve(0, 0, 1, null, null);

    public static DatagramSieve ifByte(int offset, int value, DatagramSieve then, DatagramSieve otherwise) {
        return new DatagramSieve(offset, 0xFF, value, then, otherwise);
    }

    public static DatagramSieve ifBits(int offset, int bits, DatagramSieve then, DatagramSieve otherwise) {
        return new DatagramSieve(offset, bits, bits, then, otherwise);
    }

    public boolean mayWait(byte[] data, int length) {
        if (then == null || otherwise == null) {
            return value == MAY_WAIT.value;
        }
        int at = offset < 0 ? length + offset : offset;
        return at >= 0 && at < length && ((data[at] & mask) == value ? then : otherwise).mayWait(data, length);
    }
}
