package tv.tiercast.forwarder.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.forwarder.plane.Uplink.Tap;

class UdpUnpackerTest {
    private final List<Integer> lengths = new ArrayList<>();

    @Test
    void rtpDatagramsThatTheKernelHasJoinedAreShownOneByOne() {
        ByteBuffer packet = ByteBuffer.allocate(28 + 2 * 1_328 + 200);
        packet.put(0, (byte) 0x45)
                .putShort(24, (short) (packet.capacity() - 20))
                .position(28);
        for (int packets : new int[] {7, 7, 1}) {
            packet.putInt(0x8021_0000).putLong(77);
            for (int i = 0; i < packets; i++) {
                packet.put((byte) 0x47).put(new byte[187]);
            }
        }

        show(packet, true);

        assertThat(lengths).containsExactly(1_328, 1_328, 200);
    }

    /** Three bytes from 192.0.2.1 to 239.1.1.1. */
    @ParameterizedTest
    @CsvSource({"22c2, false, 1", "1234, false, 0", "1234, true, 1", "0000, false, 1"})
    void aWrongChecksumIsALoss(String checksum, boolean verified, int shown) {
        show(
                ByteBuffer.wrap(HexFormat.of()
                        .parseHex("4500001f0000000001110000c0000201ef01010113881388000b" + checksum + "010203")),
                verified);

        assertThat(lengths).hasSize(shown);
    }

    private void show(ByteBuffer packet, boolean verified) {
        Tap tap = new Tap() {
            @Override
            public void onDatagram(long address, int source, byte[] data, int length, boolean whole, long atUs) {
                lengths.add(length);
            }

            @Override
            public void onSkipped() {}
        };
        new UdpUnpacker(packet).show(tap, 0, packet.capacity(), verified, 0);
    }
}
