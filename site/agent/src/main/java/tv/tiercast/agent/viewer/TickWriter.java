package tv.tiercast.agent.viewer;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.viewer.Tick;
import tv.tiercast.protocol.viewer.ToViewer;

/** Writes Ticks without making objects. All have the same length, and differ only in the two numbers at their end. */
final class TickWriter {
    private static final byte[] BODY = message(1, 1).toByteArray();
    private static final int END = Datagrams.HEADER_BYTES + BODY.length;
    private static final int NOW_AT = END - Long.BYTES;
    private static final int CLOCK_AT = NOW_AT - 1 - Long.BYTES;

    final byte[] datagram = new byte[Datagrams.MAX_BYTES];

    private final ByteBuffer fields =
            ByteBuffer.wrap(datagram).order(ByteOrder.LITTLE_ENDIAN).put(Datagrams.HEADER_BYTES, BODY);

    static ToViewer message(long clockId, long nowMs) {
        return ToViewer.newBuilder()
                .setTick(Tick.newBuilder().setClockId(clockId).setNowMs(nowMs))
                .build();
    }

    /** Returns the datagram's length. */
    int write(int site, SessionRow to, long clockId, long nowMs) {
        Datagrams.writeHeader(datagram, Datagrams.TO_VIEWER, site, to.viewer());
        fields.putLong(CLOCK_AT, clockId).putLong(NOW_AT, nowMs);
        return to.seal(datagram, END);
    }
}
