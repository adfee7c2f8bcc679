package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.checker.history.HistoryStore;

/**
 * A lower priority asks for room just over 10 s after a higher one was refused. The plot is what is left of a seed without
 * the events that it does not need. It rests on timing; the controller's {@code HoldClockTest} does not.
 */
class KeptRoomTest {
    private static final String SCENARIO = """
            name: seed-77310196
            seed: 77310196
            duration_s: 20
            round_trip_ms: 10
            sites: {count: 4, viewers: 8, uplink_mbps: 7}
            channels: {count: 60}
            priorities: {critical: 1, premium: 2, standard: 3, basic: 3}
            zaps_per_hour: 400
            turnover_per_hour: 0
            reports: {lost: 0.2, duplicated: 0.05, late: 0.02, late_max_s: 12, paced: 0.0}
            messages_lost: 0.05
            events:
              - {at_s: 0.559, do: delay_reports, sites: all, devices: tv, by_s: 9.0, for_s: 11.897}
              - {at_s: 1.658, do: cut_off, sites: "1,3", for_s: 0.099}
              - {at_s: 2.818, do: degrade, node: forwarder-of-site-2, fsync_ms: 150, for_s: 3.0}
              - {at_s: 3.818, do: tune, share: 0.8, over_s: 1}
              - {at_s: 3.844, do: kill, node: forwarder-of-site-2, for_s: 0.009}
              - {at_s: 3.854, do: degrade, node: leader-of-site-1, clock_rate_ppm: %s, for_s: 5.615}
              - {at_s: 8.444, do: kill, node: leader-of-site-1, disk: old, for_s: 0.012}
              - {at_s: 9.077, do: degrade, node: agent-of-site-2, clock_rate_ppm: 83333, for_s: 3.545}
            """;

    @ParameterizedTest
    @ValueSource(ints = {-83_333, -1})
    void keptRoomComesFreeOnTime(int leadersClockPpm) {
        assertThat(problemsWithLeadersClock(leadersClockPpm)).isEmpty();
    }

    private static List<String> problemsWithLeadersClock(int ratePpm) {
        Plot plot = new Plot(77310196, SCENARIO.formatted(ratePpm), 2, new LadderShape(0b10110, 4, 0b10110), List.of());
        return new Simulation(plot, HistoryStore.inMemory()).run().problems();
    }
}
