package tv.tiercast.client.receive;

import java.util.Arrays;
import java.util.List;
import tv.tiercast.protocol.ts.TsPackets;
import tv.tiercast.protocol.ts.VideoSyntax;

/**
 * One whole PES packet: a picture, some sound, or subtitles. Timestamps are ticks of 90 kHz that wrap at 33 bits. Those of a
 * scrambled frame cannot be read or changed, so it has guessed ones, which serve only to find splices.
 */
final class MediaFrame implements StreamPiece {
    static final long TICKS_PER_MS = 90;

    /** The start code, stream id and length. */
    static final int PREFIX_BYTES = 6;

    static final int PTS_AT = 9;

    /** H.264 lets a picture wait for 10 s in the decoder. A sloppy sender may be a little late with it. */
    private static final long MOST_AHEAD_TICKS = 10_000 * TICKS_PER_MS;

    private static final long LEAST_AHEAD_TICKS = -200 * TICKS_PER_MS;
    private static final long USUAL_AHEAD_TICKS = 400 * TICKS_PER_MS;
    private static final long WRAP = (1L << 33) - 1;
    private static final int DTS_AT = 14;
    private static final int STAMP_BYTES = 5;

    final ProgramTrack track;
    final byte[] bytes;

    /** Whether a decoder can start here. */
    final boolean key;

    /** Where its timestamps are: {@link #bytes} itself, or a copy of their start that one output may change. */
    final byte[] header;

    /** If so, {@link #bytes} are transport stream packets, and may be only a part of the frame. */
    final boolean scrambled;
    /** What a box needs ahead of a scrambled key frame. */
    final List<Opaque> keyMessages;

    private final TsProgram program;
    private final Arrival arrival;

    /** @param clockTicks the sender's clock at the end, or {@code NO_TIME} */
    record Arrival(long beganMs, long endedMs, long clockTicks) {}

    MediaFrame(TsProgram program, ProgramTrack track, byte[] bytes, boolean marked, long arrivedMs) {
        this(program, track, bytes, marked, new Arrival(arrivedMs, arrivedMs, TsPackets.NO_TIME));
    }

    /** @param marked whether it came with the random access indicator */
    MediaFrame(TsProgram program, ProgramTrack track, byte[] bytes, boolean marked, Arrival arrival) {
        this.program = program;
        this.track = track;
        this.bytes = bytes;
        this.header = bytes;
        this.scrambled = false;
        this.keyMessages = List.of();
        this.arrival = arrival;
        VideoSyntax syntax = track.syntax();
        boolean isPicture = track.isVideo() || (bytes[3] & 0xF0) == 0xE0;
        this.key = syntax == null ? marked || !isPicture : syntax.isKeyFrame(bytes, 0, bytes.length, marked);
    }

    /** A scrambled one. Only its first part has timestamps, and only once the sender's clock is known. */
    MediaFrame(
            TsProgram program,
            ProgramTrack track,
            byte[] packets,
            boolean key,
            Arrival arrival,
            List<Opaque> keyMessages) {
        this.program = program;
        this.track = track;
        this.bytes = packets;
        this.header = new byte[DTS_AT];
        this.scrambled = true;
        this.keyMessages = keyMessages;
        this.arrival = arrival;
        this.key = key;
        if (TsPackets.startsUnit(packets, 0) && arrival.clockTicks != TsPackets.NO_TIME) {
            header[6] = (byte) 0x80;
            header[7] = (byte) 0x80;
            write(
                    PTS_AT,
                    wrapped(arrival.clockTicks
                            - (arrival.endedMs - arrival.beganMs) * TICKS_PER_MS
                            + USUAL_AHEAD_TICKS));
        }
    }

    private MediaFrame(MediaFrame original, TsProgram program, ProgramTrack track, Arrival arrival) {
        this.program = program;
        this.track = track;
        this.bytes = original.bytes;
        this.header = Arrays.copyOf(
                original.header, original.hasDts() ? DTS_AT + STAMP_BYTES : original.hasPts() ? DTS_AT : 0);
        this.arrival = arrival;
        this.key = original.key;
        this.scrambled = original.scrambled;
        this.keyMessages = original.keyMessages;
    }

    /** A copy that can be restamped, and shares all else. */
    MediaFrame withOwnStamps() {
        return new MediaFrame(this, program, track, arrival);
    }

    /** A copy as it would have come on another track, at another time, from a sender whose clock is this far ahead. */
    MediaFrame movedTo(TsProgram otherProgram, ProgramTrack otherTrack, long ticks, long endedMs) {
        Arrival moved = new Arrival(endedMs - (arrivedMs() - beganMs()), endedMs, wrapped(sentTicks() + ticks));
        MediaFrame copy = new MediaFrame(this, otherProgram, otherTrack, moved);
        copy.restamp(wrapped(pts() + ticks), wrapped(dts() + ticks));
        return copy;
    }

    @Override
    public TsProgram program() {
        return program;
    }

    @Override
    public long arrivedMs() {
        return arrival.endedMs;
    }

    @Override
    public long beganMs() {
        return arrival.beganMs;
    }

    /** The sender's clock when it had sent this frame, which {@link #hasPts}. It is guessed if the two do not fit. */
    long sentTicks() {
        long ahead = since(arrival.clockTicks, pts());
        if (arrival.clockTicks != TsPackets.NO_TIME && ahead >= LEAST_AHEAD_TICKS && ahead <= MOST_AHEAD_TICKS) {
            return arrival.clockTicks;
        }
        return wrapped((Math.abs(since(dts(), pts())) < USUAL_AHEAD_TICKS ? dts() : pts()) - USUAL_AHEAD_TICKS);
    }

    /** The same for when it began to send it. */
    long beganTicks() {
        return wrapped(sentTicks() - (arrivedMs() - beganMs()) * TICKS_PER_MS);
    }

    /** How far one timestamp is after another, across a wrap too. */
    static long since(long earlier, long later) {
        return TsPackets.ticksSince(earlier, later);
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
        return header.length >= PTS_AT + STAMP_BYTES && (header[6] & 0xC0) == 0x80 && (header[7] & 0x80) != 0;
    }

    boolean hasDts() {
        return hasPts() && header.length >= DTS_AT + STAMP_BYTES && (header[7] & 0x40) != 0;
    }

    /** When it is shown. */
    long pts() {
        return TsPackets.timestamp(header, PTS_AT);
    }

    /** When it is decoded. */
    long dts() {
        return TsPackets.timestamp(header, hasDts() ? DTS_AT : PTS_AT);
    }

    void restamp(long pts, long dts) {
        write(PTS_AT, pts);
        if (hasDts()) {
            write(DTS_AT, dts);
        }
    }

    private void write(int at, long ticks) {
        header[at] = (byte) ((header[at] & 0xF1) | (ticks >> 29 & 0x0E));
        header[at + 1] = (byte) (ticks >> 22);
        header[at + 2] = (byte) (ticks >> 14 | 1);
        header[at + 3] = (byte) (ticks >> 7);
        header[at + 4] = (byte) (ticks << 1 | 1);
    }
}
