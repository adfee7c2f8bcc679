package tv.tiercast.client.receive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.client.Measurement;
import tv.tiercast.client.receive.Broadcast.Datagram;

class LossMeterTest {
    private final List<Datagram> sent = Broadcast.lettered('A', 0).datagrams();
    private final LossMeter meter = new LossMeter(0);

    @Test
    void bareDatagramsAreCountedByContinuity() {
        for (int i = 0; i < 400; i++) {
            if (i % 20 != 10) {
                meter.onDatagram(sent.get(i).bytes(), 1316);
            }
        }

        Measurement seen = meter.take(2000);
        assertThat(seen.receivedKbps()).isEqualTo(380 * 1316 * 8 / 2000);
        assertThat(seen.lossPpm()).isBetween(49_000, 51_000);
        assertThat(seen.burstPackets()).isEqualTo(1);
        assertThat(meter.take(3000)).isEqualTo(new Measurement(Measurement.UNKNOWN, 0, 0, 0));
    }

    @Test
    void rtpShowsLongBurstsAcrossItsWrap() {
        for (int i = 0; i < 400; i++) {
            if (i % 100 < 30 || i % 100 >= 50) {
                assertThat(rtp(65_500 + i)).isTrue();
            }
        }

        assertThat(meter.take(1000))
                .isEqualTo(new Measurement(Measurement.UNKNOWN, 320 * 1316 * 8 / 1000, 200_000, 20));
    }

    @Test
    void aRepeatIsDroppedAndARestartIsNoLoss() {
        assertThat(List.of(rtp(5), rtp(6), rtp(6), rtp(5), rtp(30_000), rtp(30_001)))
                .containsExactly(true, true, false, false, true, true);
        assertThat(meter.take(1000).lossPpm()).isZero();
    }

    private boolean rtp(int sequence) {
        ByteBuffer datagram = ByteBuffer.allocate(12 + 1316).putShort((short) 0x8021);
        datagram.putShort((short) sequence).putLong(0).put(sent.get(0).bytes());
        return meter.onDatagram(datagram.array(), datagram.position());
    }
}
