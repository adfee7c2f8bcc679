package tv.tiercast.agent.viewer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Report;

class FlatMessageTest {
    private final Random random = new Random(1);
    private final byte[] datagram = new byte[Datagrams.MAX_BYTES];
    private final FlatMessage flat = new FlatMessage();

    @Test
    void readsEveryOrdinaryMessageAsProtobufDoes() {
        for (int i = 0; i < 20_000; i++) {
            assertThat(readAndCompare(writeAny())).isTrue();
        }
    }

    @Test
    void agreesWithProtobufOnWhateverDamagedDatagramItAccepts() {
        int accepted = 0;
        for (int i = 0; i < 300_000; i++) {
            int length = writeAny() + (random.nextInt(8) == 0 ? random.nextInt(-8, 8) : 0);
            for (int flips = random.nextInt(1, 4); flips > 0; flips--) {
                datagram[random.nextInt(Datagrams.HEADER_BYTES, length)] ^= (byte) (1 << random.nextInt(8));
            }
            accepted += readAndCompare(length) ? 1 : 0;
        }
        assertThat(accepted).isBetween(50_000, 250_000);
    }

    private boolean readAndCompare(int length) {
        if (!flat.read(datagram, length)) {
            return false;
        }
        FromViewer parsed = Datagrams.readFromViewer(datagram, length);
        assertThat(List.of(flat.clockId, flat.heldNumber)).containsExactly(parsed.getClockId(), parsed.getHeldNumber());
        assertThat(flat.body.name()).isEqualTo(parsed.getBodyCase().name());
        switch (flat.body) {
            case REPORT ->
                assertThat(fields(flat)).isEqualTo(fields(new FlatMessage().set(parsed, parsed.getReport())));
            case CONFIRM ->
                assertThat(flat.stampMs).isEqualTo(parsed.getConfirm().getSentMs());
            case CHECK_IN ->
                assertThat(List.of(flat.stampMs, flat.nonce, false))
                        .containsExactly(
                                parsed.getCheckIn().getSentMs(),
                                parsed.getCheckIn().getNonce(),
                                parsed.getCheckIn().getWaiting());
        }
        return true;
    }

    private int writeAny() {
        Report.Builder report = Report.newBuilder()
                .setMeasuredMs(anySize())
                .setLossPpm((int) anySize() & Integer.MAX_VALUE)
                .setBurstPackets(random.nextInt(3))
                .setBeforeRepairPpm(random.nextInt(3) * 500)
                .setAfterRepairPpm(random.nextInt(2) * 300);
        if (random.nextBoolean()) {
            report.setBandwidthKbps((int) anySize());
        }
        if (random.nextBoolean()) {
            report.setReceivedKbps((int) anySize());
        }
        FromViewer.Builder message =
                FromViewer.newBuilder().setClockId(random.nextLong() | 1).setHeldNumber(anySize());
        switch (random.nextInt(4)) {
            case 0 -> message.getConfirmBuilder().setSentMs(anySize());
            case 1 ->
                message.getCheckInBuilder()
                        .setClaims(ByteString.copyFrom(new byte[random.nextInt(200)]))
                        .setNonce(anySize())
                        .setSentMs(anySize());
            default -> message.setReport(report);
        }
        return Datagrams.write(datagram, 1, 1, message.build(), new DatagramKey(1, 2));
    }

    private long anySize() {
        return random.nextLong() >>> random.nextInt(1, Long.SIZE);
    }

    private static List<Number> fields(FlatMessage report) {
        return List.of(
                report.clockId,
                report.heldNumber,
                report.stampMs,
                report.bandwidthKbps,
                report.receivedKbps,
                report.lossPpm,
                report.burstPackets,
                report.beforeRepairPpm,
                report.afterRepairPpm);
    }
}
