package tv.tiercast.relay.repair;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.protocol.ts.Retransmissions;
import tv.tiercast.protocol.ts.TsPackets;

/** Notes which datagrams are sent again. */
final class RecordedOutlet implements RepairOutlet {
    static final int BYTES = 12 + 7 * TsPackets.BYTES;

    final List<Integer> numbers = new ArrayList<>();
    boolean closed;
    private final ByteBuffer buffer = ByteBuffer.allocate(2_000);

    /** Of the stream 9. Its payload repeats its number. */
    static ByteBuffer datagram(int number) {
        return ByteBuffer.allocate(BYTES)
                .putShort((short) 0x8021)
                .putShort((short) number)
                .putLong(9)
                .put(TsPackets.SYNC)
                .putShort((short) number);
    }

    @Override
    public ByteBuffer buffer() {
        return buffer;
    }

    @Override
    public boolean send(int bytes) {
        if (!Retransmissions.isOne(buffer.array(), bytes)
                || buffer.getChar(12) != buffer.getChar(15)
                || buffer.getInt(8) != ~9) {
            throw new AssertionError("it is not the datagram that it claims to be");
        }
        return numbers.add((int) buffer.getChar(12));
    }

    @Override
    public void close() {
        closed = true;
    }
}
