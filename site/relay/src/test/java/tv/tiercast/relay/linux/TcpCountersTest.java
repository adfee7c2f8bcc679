package tv.tiercast.relay.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TcpCountersTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a long way,         90,     0, 0, 310, true",
        "an idle connection,  0,     0, 0, 310, false",
        "a backlog,          90, 50000, 0, 310, false",
        "loss or an outage,  90,     0, 4, 310, false",
        "a queue on the way, 90,     0, 0, 600, false"
    })
    void onlyABusyConnectionThatNothingHindersIsLeftUnmeasured(
            String name, int unacknowledged, int unsentBytes, byte congestion, int roundTripMs, boolean unmeasured) {
        ByteBuffer info = ByteBuffer.allocate(184)
                .put(1, congestion)
                .putInt(24, unacknowledged)
                .putInt(68, 1_000 * roundTripMs)
                .putInt(144, unsentBytes)
                .putInt(148, 300_000);

        assertThat(TcpCounters.waitsOnlyForDistance(info)).isEqualTo(unmeasured);
    }
}
