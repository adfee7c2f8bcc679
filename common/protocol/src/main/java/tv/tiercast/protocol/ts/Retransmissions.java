package tv.tiercast.protocol.ts;

import java.nio.ByteBuffer;

/** RTP datagrams that are sent again (RFC 4588): to the same address, under another SSRC, and with their first number ahead of the payload. */
public final class Retransmissions {
    public static final int PAYLOAD_TYPE = 96;
    public static final int ADDED_BYTES = 2;
    private static final int HEADER_BYTES = 12;
    private static final int MPEG_TS = 33;

    private Retransmissions() {}

    /** Puts it into the buffer from its start. */
    public static void wrap(byte[] original, int length, int sender, int number, ByteBuffer into) {
        int payloadAt = TsDatagrams.firstPacketAt(original, length);
        into.clear()
                .put((byte) 0x80)
                .put((byte) ((original[1] & 0x80) | PAYLOAD_TYPE))
                .putShort((short) number)
                .put(original, 4, 4)
                .putInt(sender)
                .put(original, 2, ADDED_BYTES)
                .put(original, payloadAt, length - payloadAt);
    }

    /** A stream may have the same payload type, so the place of its packets decides. */
    public static boolean isOne(byte[] data, int length) {
        int payloadAt = HEADER_BYTES + ADDED_BYTES;
        return TsDatagrams.firstPacketAt(data, length) == HEADER_BYTES
                && (data[1] & 0x7F) == PAYLOAD_TYPE
                && (length - payloadAt) % TsPackets.BYTES == 0
                && TsDatagrams.hasPacketAt(data, length, payloadAt);
    }

    /** Turns one that {@link #isOne} back into a datagram of the stream with this SSRC, and returns its length. */
    public static int unwrap(byte[] data, int length, int stream) {
        ByteBuffer fields = ByteBuffer.wrap(data);
        fields.put(1, (byte) MPEG_TS).putShort(2, fields.getShort(HEADER_BYTES)).putInt(8, stream);
        System.arraycopy(data, HEADER_BYTES + ADDED_BYTES, data, HEADER_BYTES, length - HEADER_BYTES - ADDED_BYTES);
        return length - ADDED_BYTES;
    }
}
