package tv.tiercast.protocol.ts;

import java.util.Arrays;

/** The fields of a transport stream packet (ISO/IEC 13818-1) that lies whole in {@code data} from {@code at}. */
public final class TsPackets {
    public static final int BYTES = 188;
    public static final byte SYNC = 0x47;
    public static final int NULL_PID = 0x1FFF;

    /** In place of a clock reading or a timestamp. */
    public static final long NO_TIME = -1;

    private static final int DISCONTINUITY = 0x80;
    private static final int RANDOM_ACCESS = 0x40;
    private static final int PRIORITY = 0x20;
    private static final int HAS_CLOCK = 0x10;
    private static final int HAS_OLD_CLOCK = 0x08;
    private static final int HAS_COUNTDOWN = 0x04;
    /** Private data and an extension, each behind its length. */
    private static final int HAS_SIZED_PARTS = 0x03;

    private TsPackets() {}

    public static int pid(byte[] data, int at) {
        return (data[at + 1] & 0x1F) << 8 | (data[at + 2] & 0xFF);
    }

    /** Whether a frame or a table starts in it. */
    public static boolean startsUnit(byte[] data, int at) {
        return (data[at + 1] & 0x40) != 0;
    }

    /** Whether a PES packet starts in it, with its start code and stream id. */
    public static boolean startsFrame(byte[] data, int at) {
        int payload = payloadAt(data, at);
        return startsUnit(data, at)
                && !isScrambled(data, at)
                && payload + 4 <= at + BYTES
                && data[payload] == 0
                && data[payload + 1] == 0
                && data[payload + 2] == 1;
    }

    /** Whether a device on the way has found errors in it, which may be in its PID too. */
    public static boolean isDamaged(byte[] data, int at) {
        return (data[at + 1] & 0x80) != 0;
    }

    public static boolean isScrambled(byte[] data, int at) {
        return (data[at + 3] & 0xC0) != 0;
    }

    /** Whether a PES packet starts in it whose header says that its content is scrambled. */
    public static boolean startsScrambledFrame(byte[] data, int at) {
        return startsFrame(data, at)
                && payloadAt(data, at) + 7 <= at + BYTES
                && (data[payloadAt(data, at) + 6] & 0xC0) == 0x80
                && (data[payloadAt(data, at) + 6] & 0x30) != 0;
    }

    /** False for padding, and for a packet that has only an adaptation field. */
    public static boolean hasContent(byte[] data, int at) {
        return pid(data, at) != NULL_PID && payloadAt(data, at) < at + BYTES;
    }

    /** Counts the packets of one PID that have a payload, modulo 16. */
    public static int continuity(byte[] data, int at) {
        return data[at + 3] & 0xF;
    }

    /** The index in {@code data} of its payload; that of its end if it has none. */
    public static int payloadAt(byte[] data, int at) {
        boolean hasPayload = (data[at + 3] & 0x10) != 0;
        return at + (hasPayload ? Math.min(BYTES, 4 + adaptationBytes(data, at)) : BYTES);
    }

    /** Whether the sender says that a decoder can start here. */
    public static boolean isRandomAccess(byte[] data, int at) {
        return (flags(data, at) & RANDOM_ACCESS) != 0;
    }

    /** Whether the sender says that its counter or clock jumps here. */
    public static boolean isDiscontinuous(byte[] data, int at) {
        return (flags(data, at) & DISCONTINUITY) != 0;
    }

    /** Whether it is filled up with stuffing, as only the last packet of a frame needs to be. */
    public static boolean isStuffed(byte[] data, int at) {
        return adaptationBytes(data, at) > 0 && flags(data, at) == 0;
    }

    /** Its program clock reference in ticks of 90 kHz, or {@link #NO_TIME}. */
    public static long clock(byte[] data, int at) {
        if ((flags(data, at) & HAS_CLOCK) == 0) {
            return NO_TIME;
        }
        long bits = 0;
        for (int i = 6; i <= 10; i++) {
            bits = bits << 8 | (data[at + i] & 0xFF);
        }
        return bits >>> 7;
    }

    /** Whether its adaptation field has only stuffing behind the parts that its flags name. */
    public static boolean hasWellFormedField(byte[] data, int at) {
        int flags = flags(data, at);
        int end = at + Math.min(BYTES, 4 + adaptationBytes(data, at));
        int next = at
                + 6
                + 6 * Integer.bitCount(flags & (HAS_CLOCK | HAS_OLD_CLOCK))
                + Integer.bitCount(flags & HAS_COUNTDOWN);
        for (int left = Integer.bitCount(flags & HAS_SIZED_PARTS); left > 0; left--) {
            next += 1 + (next < end ? data[next] & 0xFF : 0);
        }
        while (next < end && data[next] == (byte) 0xFF) {
            next++;
        }
        return next == end;
    }

    /** Leaves only stuffing and the marks of a key frame in its adaptation field. Its payload stays where it is. */
    public static void dropClock(byte[] data, int at) {
        if (flags(data, at) != 0) {
            data[at + 5] &= RANDOM_ACCESS | PRIORITY;
            Arrays.fill(data, at + 6, Math.max(at + 6, payloadAt(data, at)), (byte) 0xFF);
        }
    }

    /** When the frame that starts in it is shown, or {@link #NO_TIME}. */
    public static long pts(byte[] data, int at) {
        if (!startsUnit(data, at)) {
            return NO_TIME;
        }
        int payload = payloadAt(data, at);
        return startsFrame(data, at) && payload + 14 <= at + BYTES && (data[payload + 7] & 0x80) != 0
                ? timestamp(data, payload + 9)
                : NO_TIME;
    }

    /** Reads the five bytes of a timestamp in a frame's header. */
    public static long timestamp(byte[] header, int at) {
        return (header[at] & 0x0EL) << 29
                | (header[at + 1] & 0xFFL) << 22
                | (header[at + 2] & 0xFEL) << 14
                | (header[at + 3] & 0xFFL) << 7
                | (header[at + 4] & 0xFFL) >> 1;
    }

    /** How far one timestamp is after another, across their wrap at 33 bits too. */
    public static long ticksSince(long earlier, long later) {
        return (later - earlier) << 31 >> 31;
    }

    private static int adaptationBytes(byte[] data, int at) {
        return (data[at + 3] & 0x20) == 0 ? 0 : 1 + (data[at + 4] & 0xFF);
    }

    private static int flags(byte[] data, int at) {
        return adaptationBytes(data, at) > 1 ? data[at + 5] & 0xFF : 0;
    }
}
