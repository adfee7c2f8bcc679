package tv.tiercast.client.receive;

import tv.tiercast.protocol.ts.TsPackets;

/** One whole PES packet: a picture, some sound, or subtitles. Timestamps are ticks of 90 kHz that wrap at 33 bits. */
final class MediaFrame {
    static final long TICKS_PER_MS = 90;

    /** The start code, stream id and length. */
    static final int PREFIX_BYTES = 6;

    private static final long WRAP = (1L << 33) - 1;
    private static final int PTS_AT = 9;
    private static final int DTS_AT = 14;
    private static final int STAMP_BYTES = 5;

    final Program program;

    /** Its place among the program's tracks. */
    final int track;

    final byte[] bytes;

    /** Whether a decoder can start here. */
    final boolean key;

    /** The sender's clock when it began, or {@link TsPackets#NO_TIME}. */
    final long clock;

    /** When its last packet came. */
    final long arrivedMs;

    MediaFrame(Program program, int track, byte[] bytes, boolean key, long clock, long arrivedMs) {
        this.program = program;
        this.track = track;
        this.bytes = bytes;
        this.key = key;
        this.clock = clock;
        this.arrivedMs = arrivedMs;
    }

    /** How far one timestamp is after another, across a wrap too. */
    static long since(long earlier, long later) {
        return (later - earlier) << 31 >> 31;
    }

    static long wrapped(long ticks) {
        return ticks & WRAP;
    }

    /** Whether it is of the track that decides where to splice, and says when it is shown. */
    boolean leads() {
        return track == 0 && hasPts();
    }

    boolean hasPts() {
        return bytes.length >= PTS_AT + STAMP_BYTES && (bytes[6] & 0xC0) == 0x80 && (bytes[7] & 0x80) != 0;
    }

    boolean hasDts() {
        return hasPts() && bytes.length >= DTS_AT + STAMP_BYTES && (bytes[7] & 0x40) != 0;
    }

    /** When it is shown. */
    long pts() {
        return read(PTS_AT);
    }

    /** When it is decoded. */
    long dts() {
        return read(hasDts() ? DTS_AT : PTS_AT);
    }

    void restamp(long pts, long dts) {
        write(PTS_AT, pts);
        if (hasDts()) {
            write(DTS_AT, dts);
        }
    }

    private long read(int at) {
        return (bytes[at] & 0x0EL) << 29
                | (bytes[at + 1] & 0xFFL) << 22
                | (bytes[at + 2] & 0xFEL) << 14
                | (bytes[at + 3] & 0xFFL) << 7
                | (bytes[at + 4] & 0xFFL) >> 1;
    }

    private void write(int at, long ticks) {
        bytes[at] = (byte) ((bytes[at] & 0xF1) | (ticks >> 29 & 0x0E));
        bytes[at + 1] = (byte) (ticks >> 22);
        bytes[at + 2] = (byte) (ticks >> 14 | 1);
        bytes[at + 3] = (byte) (ticks >> 7);
        bytes[at + 4] = (byte) (ticks << 1 | 1);
    }
}
