package tv.tiercast.agent.viewer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.viewer.CheckIn;
import tv.tiercast.protocol.viewer.Confirm;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Hello;
import tv.tiercast.protocol.viewer.Report;
import tv.tiercast.protocol.viewer.Request;

class QuietDatagramsTest {
    /** Some of the numbers have a byte that is also a report's tag. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 0x22, 128, 0x22 << 7, 1L << 21, 1L << 41})
    void onlyWhatNobodyWaitsForMayWait(long heldNumber) {
        FromViewer.Builder message =
                FromViewer.newBuilder().setClockId(0x2222222222222222L).setHeldNumber(heldNumber);
        Report report = Report.newBuilder()
                .setMeasuredMs(1_000_000)
                .setBandwidthKbps(9_000)
                .build();
        CheckIn.Builder checkIn = CheckIn.newBuilder()
                .setClaims(ByteString.copyFromUtf8("claims"))
                .setNonce(3)
                .setSentMs(1_000_000);

        assertThat(mayWait(message.setReport(report))).isTrue();
        assertThat(mayWait(message.setConfirm(Confirm.newBuilder().setSentMs(5))))
                .isTrue();
        assertThat(mayWait(message.setCheckIn(checkIn))).isTrue();
        assertThat(mayWait(message.setCheckIn(checkIn.setWaiting(true)))).isFalse();
        assertThat(mayWait(message.setRequest(Request.newBuilder().setId(7).setReport(report))))
                .isFalse();
        assertThat(mayWait(message.setHello(Hello.newBuilder().setNonce(9)))).isFalse();
        assertThat(mayWait(message.clearClockId())).isFalse();
    }

    private static boolean mayWait(FromViewer.Builder message) {
        byte[] data = new byte[Datagrams.MAX_BYTES];
        return QuietDatagrams.SIEVE.mayWait(data, Datagrams.write(data, 1, 2, message.build(), new DatagramKey(3, 4)));
    }
}
