package tv.tiercast.client.receive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.client.Measurement;
import tv.tiercast.client.receive.Broadcast.Datagram;
import tv.tiercast.protocol.ts.PacketReader;

class PacketReaderTest {
    private final List<Datagram> sent = Broadcast.lettered('A', 0).datagrams();
    private final LossMeter meter = new LossMeter(0);
    private final ByteArrayOutputStream read = new ByteArrayOutputStream();
    private final PacketReader reader = new PacketReader(meter, (data, at) -> read.write(data, at, 188));
    private long nowMs;

    @Test
    void bareDatagramsAreCountedByContinuity() {
        for (int i = 0; i < 400; i++) {
            if (i % 20 != 10) {
                reader.onDatagram(sent.get(i).bytes(), 1316, nowMs);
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

    @Test
    void aNewSendersNumbersAreNeitherLateNorLoss() {
        assertThat(List.of(rtp(1, 500), rtp(2, 450), rtp(3, 900))).containsOnly(true);
        assertThat(meter.take(1000).lossPpm()).isZero();
    }

    @Test
    void aPacketThatIsSentTwiceIsReadOnce() {
        byte[] stream = noise(6);
        byte[] doubled = Bytes.concat(Arrays.copyOf(stream, 3 * 188), Arrays.copyOfRange(stream, 2 * 188, 6 * 188));

        send(doubled, 0, doubled.length);

        assertThat(read.toByteArray()).isEqualTo(stream);
    }

    @ParameterizedTest
    @ValueSource(ints = {1316, 1472})
    void aBareDatagramThatComesTwiceIsReadOnce(int size) {
        byte[] stream = noise(700);
        for (int at = 0; at < stream.length; at += size) {
            send(stream, at, at + size);
            send(stream, Math.max(0, at - size), Math.max(size, at));
        }

        assertThat(read.toByteArray()).isEqualTo(stream);
        assertThat(meter.take(1000).lossPpm()).isZero();
    }

    @Test
    void fillerThatLooksAlikeIsNoRepeat() {
        byte[] filler = noise(16);
        for (int i = 0; i < 10; i++) {
            send(filler, i % 2 * 8 * 188, (i % 2 + 1) * 8 * 188);
        }

        assertThat(read.size()).isEqualTo(80 * 188);
    }

    @ParameterizedTest
    @ValueSource(ints = {1472, 1000, 100})
    void packetsMayStraddleDatagrams(int size) {
        byte[] stream = noise(30_000);
        for (int at = 0; at < stream.length; at += size) {
            send(stream, at, at + size);
        }

        assertThat(read.toByteArray()).isEqualTo(stream);
        assertThat(meter.take(1000).lossPpm()).isZero();
        assertThat(reader.takeMalformed()).isZero();
    }

    @Test
    void malformedPacketsAreCountedOnceAndTheRestIsRead() {
        byte[] stream = noise(14);
        stream[4 * 188] = 0;
        stream[9 * 188 + 1] |= (byte) 0x80;

        send(stream, 0, 7 * 188);
        send(new byte[1316], 0, 1316);
        send(stream, 7 * 188, 14 * 188);

        assertThat(read.size()).isEqualTo(12 * 188);
        assertThat(List.of(reader.takeMalformed(), reader.takeMalformed())).containsExactly(3, 0);
    }

    @Test
    void aLostDatagramCostsOnlyThePacketsThatItTouched() {
        byte[] stream = noise(100);
        for (int at = 1472; at < stream.length; at += at == 2 * 1472 ? 2 * 1472 : 1472) {
            send(stream, at, at + 1472);
        }

        assertThat(read.toByteArray())
                .isEqualTo(Bytes.concat(
                        Arrays.copyOfRange(stream, 8 * 188, 23 * 188),
                        Arrays.copyOfRange(stream, 32 * 188, 100 * 188)));
        assertThat(meter.take(1000).lossPpm()).isEqualTo(9 * 1_000_000 / 92);
    }

    @Test
    void oneStaleDatagramIsNeitherPlayedNorARestartButTwoInARowAre() {
        assertThat(List.of(rtp(500), rtp(350), rtp(501), rtp(7), rtp(8), rtp(9)))
                .containsExactly(true, false, true, false, true, true);
        assertThat(meter.take(1000).lossPpm()).isZero();
    }

    @Test
    void datagramsThatAreOvertakenAreReadInOrderAndAreNoLoss() {
        byte[] stream = noise(8);
        for (int i : new int[] {0, 2, 1, 5, 4, 5, 6, 3, 7}) {
            ByteBuffer datagram = ByteBuffer.allocate(12 + 188).putShort((short) 0x8021);
            datagram.putShort((short) (65_533 + i)).putLong(0).put(stream, i * 188, 188);
            reader.onDatagram(datagram.array(), datagram.position(), nowMs += 5);
        }

        assertThat(read.toByteArray()).isEqualTo(stream);
        assertThat(meter.take(1000).lossPpm()).isZero();
    }

    @Test
    void oneThatIsLostHoldsTheRestUpOnlyBriefly() {
        assertThat(List.of(rtp(1), rtp(3))).containsExactly(true, false);
        nowMs += 30;

        assertThat(List.of(rtp(4), rtp(2))).containsExactly(true, false);
        assertThat(meter.take(1000).lossPpm()).isEqualTo(250_000);
    }

    private boolean rtp(int sequence) {
        return rtp(0, sequence);
    }

    private boolean rtp(int sender, int sequence) {
        ByteBuffer datagram = ByteBuffer.allocate(12 + 1316).putShort((short) 0x8021);
        datagram.putShort((short) sequence).putLong(sender).put(sent.get(0).bytes());
        read.reset();
        reader.onDatagram(datagram.array(), datagram.position(), nowMs);
        return read.size() > 0;
    }

    private void send(byte[] stream, int from, int until) {
        byte[] datagram = Arrays.copyOfRange(stream, from, Math.min(until, stream.length));
        reader.onDatagram(datagram, datagram.length, nowMs);
    }

    /** Packets of one PID with random payloads, so that a datagram may start with any byte. */
    private static byte[] noise(int packets) {
        byte[] stream = new byte[packets * 188];
        new Random(1).nextBytes(stream);
        for (int i = 0; i < packets; i++) {
            ByteBuffer.wrap(stream).putInt(i * 188, 0x47010010 | (i & 0xF));
        }
        return stream;
    }
}
