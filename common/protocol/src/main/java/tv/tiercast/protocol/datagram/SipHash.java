package tv.tiercast.protocol.datagram;

import static java.lang.Long.rotateLeft;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** SipHash-2-4. Guava has it too, but allocates several objects for each of our millions of hashes a second. */
final class SipHash {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private SipHash() {}

    /** The hash of the first {@code length} bytes. */
    static long of(long k0, long k1, byte[] data, int length) {
        long v0 = k0 ^ 0x736f6d6570736575L;
        long v1 = k1 ^ 0x646f72616e646f6dL;
        long v2 = k0 ^ 0x6c7967656e657261L;
        long v3 = k1 ^ 0x7465646279746573L;
        int whole = length & -Long.BYTES;
        // One pass for each whole word, one for the last word, and one to finish.
        for (int at = 0; at <= whole + Long.BYTES; at += Long.BYTES) {
            boolean finishing = at > whole;
            long word = at < whole ? (long) WORD.get(data, at) : finishing ? 0 : lastWord(data, whole, length);
            v3 ^= word;
            v2 ^= finishing ? 0xff : 0;
            for (int round = finishing ? 4 : 2; round > 0; round--) {
                v0 += v1;
                v1 = rotateLeft(v1, 13) ^ v0;
                v0 = rotateLeft(v0, 32);
                v2 += v3;
                v3 = rotateLeft(v3, 16) ^ v2;
                v0 += v3;
                v3 = rotateLeft(v3, 21) ^ v0;
                v2 += v1;
                v1 = rotateLeft(v1, 17) ^ v2;
                v2 = rotateLeft(v2, 32);
            }
            v0 ^= word;
        }
        return v0 ^ v1 ^ v2 ^ v3;
    }

    private static long lastWord(byte[] data, int from, int length) {
        long word = (long) length << 56;
        for (int at = from; at < length; at++) {
            word |= (data[at] & 0xffL) << (Byte.SIZE * (at - from));
        }
        return word;
    }
}
