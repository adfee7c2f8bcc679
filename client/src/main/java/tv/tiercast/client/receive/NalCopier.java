package tv.tiercast.client.receive;

import java.io.ByteArrayOutputStream;

/**
 * Copies one H.264 unit field by field, so that some fields can be changed on the way. The methods that read a field copy
 * it, unless they say "take". Reading past the end throws an {@link IllegalArgumentException}.
 */
final class NalCopier {
    private static final int ESCAPE = 3;

    private final byte[] in;
    private final ByteArrayOutputStream out;
    private int bytes;
    private int readBits;
    private int pending = 1;
    private int zerosWritten;

    /** @param until the end of the unit, without the zeros that may follow it */
    NalCopier(byte[] data, int from, int until) {
        in = new byte[until - from];
        out = new ByteArrayOutputStream(in.length + 16);
        for (int at = from, zeros = 0; at < until; at++) {
            if (zeros < 2 || data[at] != ESCAPE) {
                in[bytes++] = data[at];
            }
            zeros = data[at] == 0 ? zeros + 1 : 0;
        }
    }

    static void require(boolean holds) {
        if (!holds) {
            throw new IllegalArgumentException("the unit is damaged, or of a kind that is not read");
        }
    }

    int takeBits(int count) {
        require(readBits + count <= 8 * bytes);
        int value = 0;
        for (int end = readBits + count; readBits < end; readBits++) {
            value = value << 1 | (in[readBits / 8] >> (7 - readBits % 8) & 1);
        }
        return value;
    }

    /** An Exp-Golomb code. A signed one has the same length. */
    int takeCode() {
        int zeros = 0;
        while (takeBits(1) == 0) {
            require(++zeros < 31);
        }
        return (1 << zeros) - 1 + takeBits(zeros);
    }

    void putBits(int count, int value) {
        for (int bit = count - 1; bit >= 0; bit--) {
            pending = pending << 1 | (value >> bit & 1);
            if (pending > 0xFF) {
                putByte(pending & 0xFF);
                pending = 1;
            }
        }
    }

    void putCode(int value) {
        int zeros = 31 - Integer.numberOfLeadingZeros(value + 1);
        putBits(zeros, 0);
        putBits(zeros + 1, value + 1);
    }

    int bits(int count) {
        int value = takeBits(count);
        putBits(count, value);
        return value;
    }

    boolean flag() {
        return bits(1) == 1;
    }

    int code() {
        int value = takeCode();
        putCode(value);
        return value;
    }

    void codes(int count) {
        for (int i = 0; i < count; i++) {
            code();
        }
    }

    /**
     * Copies the rest, and returns the whole unit.
     *
     * @param aligned whether the rest begins at a whole byte, as CABAC data does
     */
    byte[] finish(boolean aligned) {
        if (aligned) {
            padWith(1);
            for (int at = (readBits + 7) / 8; at < bytes; at++) {
                putByte(in[at] & 0xFF);
            }
        } else {
            int end = 8 * bytes - Integer.numberOfTrailingZeros(in[bytes - 1] | 0x100);
            while (readBits < end) {
                bits(1);
            }
            padWith(0);
        }
        if (zerosWritten >= 2) {
            out.write(ESCAPE);
        }
        return out.toByteArray();
    }

    private void padWith(int bit) {
        while (pending != 1) {
            putBits(1, bit);
        }
    }

    private void putByte(int value) {
        if (zerosWritten >= 2 && value <= ESCAPE) {
            out.write(ESCAPE);
            zerosWritten = 0;
        }
        out.write(value);
        zerosWritten = value == 0 ? zerosWritten + 1 : 0;
    }
}
