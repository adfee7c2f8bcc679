package tv.tiercast.forwarder;

import java.nio.ByteBuffer;

/** Datagrams of seven transport stream packets, all of one PID, by their number in the stream. */
public final class TestStreams {
    private static final int RTP_HEADER_BYTES = 12;

    private TestStreams() {}

    public static byte[] bare(int number) {
        return packets(0, number).array();
    }

    public static byte[] rtp(int number) {
        return packets(RTP_HEADER_BYTES, number)
                .putShort(0, (short) 0x8021)
                .putShort(2, (short) number)
                .array();
    }

    private static ByteBuffer packets(int from, int number) {
        ByteBuffer datagram = ByteBuffer.allocate(from + 7 * 188);
        for (int i = 0; i < 7; i++) {
            int packet = 7 * number + i;
            datagram.putInt(from + 188 * i, 0x47010010 | (packet & 0xF)).putInt(from + 188 * i + 8, packet);
        }
        return datagram;
    }
}
