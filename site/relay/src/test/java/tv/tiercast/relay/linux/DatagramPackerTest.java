package tv.tiercast.relay.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.protocol.ts.TsPackets.BYTES;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.ts.TsDatagrams;
import tv.tiercast.protocol.ts.TsPackets;
import tv.tiercast.relay.play.Showings;

class DatagramPackerTest {
    private final ByteBuffer out = ByteBuffer.allocate(1 << 16);
    private int numbered;

    @Test
    void packetsWaitForAFullDatagramUnlessTheClockIsAmongThem() {
        DatagramPacker packer = new DatagramPacker(false, 0, () -> 0);

        assertThat(pack(packer, 5, false)).isZero();
        assertThat(pack(packer, 11, true)).isEqualTo(14 * BYTES);
        assertThat(IntStream.range(0, 14)).allMatch(i -> TsPackets.pid(out.array(), i * BYTES) == i);
        assertThat(pack(packer, 1, true)).isEqualTo(3 * BYTES);
        assertThat(TsPackets.pid(out.array(), 0)).isEqualTo(14);
    }

    @Test
    void rtpNumbersEachDatagramAndTheLargestTickFitsOneCall() {
        DatagramPacker packer = new DatagramPacker(true, 77, new AtomicInteger()::getAndIncrement);
        pack(packer, 13, false);

        assertThat(pack(packer, Showings.MOST_PACKETS, true))
                .isEqualTo(46 * packer.fullBytes())
                .isLessThan(65_507);
        byte[] second = Arrays.copyOfRange(out.array(), packer.fullBytes(), 2 * packer.fullBytes());
        assertThat(TsDatagrams.rtpSequence(second)).isEqualTo(2);
        assertThat(TsDatagrams.rtpSender(second)).isEqualTo(77);
        assertThat(TsPackets.pid(second, TsDatagrams.firstPacketAt(second, second.length)))
                .isEqualTo(14);
    }

    /** Each packet's PID is its place in the stream. */
    private int pack(DatagramPacker packer, int count, boolean startsWithClock) {
        ByteBuffer packets = ByteBuffer.allocate(count * BYTES);
        for (int i = 0; i < count; i++) {
            packets.putInt(i * BYTES, 0x47000010 | numbered++ << 8);
        }
        if (startsWithClock) {
            packets.put(3, new byte[] {0x20, (byte) 183, 0x10});
        }
        return packer.pack(packets.array(), packets.capacity(), out);
    }
}
