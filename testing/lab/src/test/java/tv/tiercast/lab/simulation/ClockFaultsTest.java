package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.checker.replay.Promise;

/** Whole clusters whose clocks slew or sleep, while links change and many reports are late. */
class ClockFaultsTest {
    private static final String FLEET = """
            name: clocks
            duration_s: 40
            round_trip_ms: 60
            sites: {count: 2, viewers: 25, uplink_mbps: 200}
            channels: {count: 5}
            zaps_per_hour: 200
            reports: {lost: 0.1, late: 0.3, late_max_s: 7}
            events:
              - {at_s: 2, do: last_mile, scale: 0.01, for_s: 5, every_s: 19, times: 2}
              - {at_s: 20, do: delay_reports, sites: 0, by_s: 4.5, for_s: 12}
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "degrade, node: agent-of-site-0, clock_rate_ppm: -83333, for_s: 30",
                "degrade, node: agent-of-site-0, clock_rate_ppm: 83333, for_s: 30",
                "degrade, node: leader-of-site-0, clock_rate_ppm: 83333, for_s: 30",
                "pause, node: agent-of-site-0, clock_stops: true, for_s: 8",
                "sleep, share: 0.5, for_s: 32",
                "sleep, share: 0.5, for_s: 3, every_s: 7, times: 4"
            })
    void everyPromiseHolds(String fault) {
        Plot plot = Plot.of(1, FLEET + "  - {at_s: 4, do: " + fault + "}\n");

        SeedOutcome outcome = new Simulation(plot, HistoryStore.inMemory()).run();

        assertThat(outcome.problems()).isEmpty();
        assertThat(outcome.verdict().judged(Promise.FRESH)).isPositive();
    }
}
