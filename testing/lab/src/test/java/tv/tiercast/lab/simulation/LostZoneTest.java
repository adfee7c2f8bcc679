package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A data centre with several controllers vanishes during a burst, and returns with empty disks. */
class LostZoneTest {
    @ParameterizedTest
    @ValueSource(ints = {6, 9})
    void everySiteGoesOnAnswering(int controllers) {
        SimulatedRun run = SimulatedRun.of(controllers, """
                duration_s: 20
                controllers: %d
                round_trip_ms: 20
                controller_round_trip_ms: 10
                sites: {count: 12, viewers: 20}
                events:
                  - {at_s: 2, do: tune, share: 0.9, over_s: 6}
                  - {at_s: 3, do: kill, node: zone-1, disk: empty, silent: true, for_s: 8}
                """.formatted(controllers));

        assertThat(run.figure("/tune_ms/max")).isBetween(30.0, 1_000.0);
    }
}
