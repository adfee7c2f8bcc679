package tv.tiercast.client.receive;

import tv.tiercast.protocol.ts.VideoSyntax;

/** One whole PES packet: a picture, some sound, or subtitles. Timestamps are ticks of 90 kHz that wrap at 33 bits. */
final class MediaFrame implements StreamPiece {
    static final long TICKS_PER_MS = 90;

    /** The start code, stream id and length. */
    static final int PREFIX_BYTES = 6;

    private static final long WRAP = (1L << 33) - 1;
    private static final int PTS_AT = 9;
    private static final int DTS_AT = 14;
    private static final int STAMP_BYTES = 5;

    final ProgramTrack track;
    final byte[] bytes;

    /** Whether a decoder can start here. */
    final boolean key;

    private final TsProgram program;
    private final long arrivedMs;

    /** @param marked whether it came with the random access indicator */
    MediaFrame(TsProgram program, ProgramTrack track, byte[] bytes, boolean marked, long arrivedMs) {
        this.program = program;
        this.track = track;
        this.bytes = bytes;
        this.arrivedMs = arrivedMs;
        VideoSyntax syntax = track.syntax();
        boolean isPicture = track.isVideo() || (bytes[3] & 0xF0) == 0xE0;
        this.key = syntax == null ? marked || !isPicture : syntax.isKeyFrame(bytes, 0, bytes.length, marked);
    }

    @Override
    public TsProgram program() {
        return program;
    }

    @Override
    public long arrivedMs() {
        return arrivedMs;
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
        return isOfLead() && hasPts();
    }

    boolean isOfLead() {
        return track.pid() == program.lead().pid();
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
