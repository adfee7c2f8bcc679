package tv.tiercast.client.receive;

import java.nio.ByteBuffer;

/** What a group's stream is taken apart into. A splice falls between two pieces. */
sealed interface StreamPiece permits MediaFrame, StreamPiece.ClockReading, StreamPiece.Cue, StreamPiece.Opaque {
    /** The program as it was when the piece came. */
    TsProgram program();

    /** When its last packet came. */
    long arrivedMs();

    /** When its first packet came. */
    default long beganMs() {
        return arrivedMs();
    }

    /** The sender's clock, in ticks of 90 kHz. */
    record ClockReading(TsProgram program, long ticks, long arrivedMs) implements StreamPiece {}

    /** A whole SCTE 35 section. It names times, so it must move with the pictures. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Cue(TsProgram program, int pid, byte[] section, long arrivedMs) implements StreamPiece {
        private static final int ADJUSTMENT_AT = 4;

        /** The section, with {@code ticks} added to its 33 bits of {@code pts_adjustment}. */
        byte[] shifted(long ticks) {
            byte[] copy = section.clone();
            ByteBuffer fields = ByteBuffer.wrap(copy);
            long old = (copy[ADJUSTMENT_AT] & 1L) << 32 | Integer.toUnsignedLong(fields.getInt(ADJUSTMENT_AT + 1));
            long adjustment = MediaFrame.wrapped(old + ticks);
            fields.put(ADJUSTMENT_AT, (byte) ((copy[ADJUSTMENT_AT] & 0xFE) | adjustment >> 32));
            fields.putInt(ADJUSTMENT_AT + 1, (int) adjustment);
            return Sections.sealed(copy);
        }
    }

    /** One packet of something that is not understood, such as programme information, and is passed on as it is. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Opaque(TsProgram program, int pid, byte[] packet, long arrivedMs) implements StreamPiece {}
}
