package tv.tiercast.relay.phone;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TcpGaugeTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a link with room,                     500000,  200,   0, 1000, 20000",
        "the same far away,                    500000,  600, 400, 1000, 20000",
        "a full link,                          250000, 1000,   0, 1000,  2000",
        "an outage,                                 0, 1000,   0, 1000,     0",
        "a quiet scene and late answers,        30000,  160,   0, 1000,    -1",
        "a playlist,                             3000,    0,   0, 1000,    -1",
        "a player that takes nothing,               0,    0,   0, 1000,    -1",
        "what was gathered before a long pause, 500000,  200,   0, 6000,    -1"
    })
    void measuresAViewerOfFourMegabits(
            String name, long bytes, long busyMs, long roundTripsMs, long periodMs, int kbps) {
        TcpGauge gauge = new TcpGauge(0);
        gauge.add(bytes, 1_000 * busyMs, 1_000 * roundTripsMs);

        assertThat(gauge.take(4_000, periodMs).bandwidthKbps()).isEqualTo(kbps);
    }
}
