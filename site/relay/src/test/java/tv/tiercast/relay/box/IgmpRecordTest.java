package tv.tiercast.relay.box;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.forwarder.linux.IgmpPackets;

class IgmpRecordTest {
    private static final int HOST = 0x0A000001;
    private static final int GROUP = 0xEF090001;

    @ParameterizedTest
    @CsvSource({
        "12000000 ef090001, true, 1",
        "16000000 ef090001, true, 2",
        "17000000 ef090001, false, 2",
        "22000000 00000001 04000000 ef090001, true, 3",
        "22000000 00000001 02000000 ef090001, true, 3",
        "22000000 00000001 03000000 ef090001, false, 3",
        "22000000 00000001 01000001 ef090001 c0000201, true, 3",
        "22000000 00000001 05000001 ef090001 c0000201, true, 3",
        "22000000 00000001 06000001 ef090001 c0000201, false, 3"
    })
    void eachVersionsJoinsAndLeavesAreRead(String message, boolean joins, int version) {
        assertThat(IgmpRecord.allIn(packet(message))).containsExactly(new IgmpRecord(HOST, GROUP, joins, version));
    }

    @Test
    void aReportsLeavesComeBeforeItsJoins() {
        assertThat(IgmpRecord.allIn(packet("22000000 00000002 05010001 ef090002 c0000201 aaaaaaaa 03000000 ef090001")))
                .containsExactly(new IgmpRecord(HOST, GROUP, false, 3), new IgmpRecord(HOST, GROUP + 1, true, 3));
    }

    @Test
    void queriesAndDamagedPacketsSayNothing() {
        assertThat(IgmpRecord.allIn(packet("11640000 ef090001"))).isEmpty();
        assertThat(IgmpRecord.allIn(packet("22000000 0000ffff 0900ffff ef090001")))
                .isEmpty();
        assertThat(IgmpRecord.allIn(packet("16000000 ef090001").put(31, (byte) 2)))
                .isEmpty();
        for (int length = 0; length < 32; length++) {
            assertThat(IgmpRecord.allIn(packet("16000000 ef090001").limit(length)))
                    .isEmpty();
        }
    }

    private static ByteBuffer packet(String message) {
        ByteBuffer packet = ByteBuffer.allocate(100).position(IgmpPackets.IP_HEADER_BYTES);
        IgmpPackets.seal(packet.put(HexFormat.of().parseHex(message.replace(" ", ""))), HOST, GROUP);
        return packet.flip();
    }
}
