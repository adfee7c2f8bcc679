package tv.tiercast.protocol.ts;

/** Finds the transport stream packets in a datagram's first {@code length} bytes: bare, or behind an RTP header. */
public final class TsDatagrams {
    private static final int RTP_HEADER_BYTES = 12;

    private TsDatagrams() {}

    /** The index of the first packet. Packets follow for as long as {@link #hasPacketAt} says so. */
    public static int firstPacketAt(byte[] data, int length) {
        if (!isRtp(data, length)) {
            return 0;
        }
        int at = RTP_HEADER_BYTES + 4 * (data[0] & 0xF);
        boolean extended = (data[0] & 0x10) != 0 && at + 4 <= length;
        return extended ? at + 4 + 4 * unsignedShort(data, at + 2) : at;
    }

    public static boolean hasPacketAt(byte[] data, int length, int at) {
        return at + TsPackets.BYTES <= length && data[at] == TsPackets.SYNC;
    }

    public static boolean isRtp(byte[] data, int length) {
        return length >= RTP_HEADER_BYTES && (data[0] & 0xC0) == 0x80;
    }

    /** Of a datagram that {@link #isRtp}. */
    public static int rtpSequence(byte[] data) {
        return unsignedShort(data, 2);
    }

    /** The SSRC, which a sender draws anew when it starts. Its numbers count only beside it. */
    public static int rtpSender(byte[] data) {
        return unsignedShort(data, 8) << 16 | unsignedShort(data, 10);
    }

    private static int unsignedShort(byte[] data, int at) {
        return (data[at] & 0xFF) << 8 | (data[at + 1] & 0xFF);
    }
}
