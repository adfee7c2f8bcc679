package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fallback is lost with the agent and the forwarder's disk, while records that bear its number are on their way. */
class LostFallbackTest {
    private static final String SCENARIO = """
            duration_s: 12
            round_trip_ms: 60
            agents_per_site: 1
            sites: {count: 2, viewers: 30}
            events:
              - {at_s: 2.95, do: tune, share: 0.5, over_s: 0.04}
              - {at_s: 3, do: budget, sites: 0, to_share_of_need: 0.1, by: link, for_s: 0.5}
              - {at_s: 3.01, do: kill, node: forwarder-of-site-0, disk: old, for_s: 1}
              - {at_s: 3.01, do: kill, node: agent-of-site-0, for_s: 1}
            """;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void noViewerIsGivenTwoGroupsUnderOneNumber(long seed) {
        assertThat(SimulatedRun.of(seed, SCENARIO).figure("/fallbacks/sites")).isPositive();
    }

    /** The owner restarts while the forwarder is down, so either agent may be the first to find the old disk. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aStandbyPutsItBackBeforeARestartedOwnerPlansWithoutIt(long seed) {
        String scenario = """
                duration_s: 16
                round_trip_ms: 10
                sites: {count: 2, viewers: 30}
                events:
                  - {at_s: 4, do: kill, node: all-controllers, for_s: 4}
                  - {at_s: 4.01, do: budget, sites: 0, to_share_of_need: 0.3, by: link, for_s: 2}
                  - {at_s: 4.5, do: kill, node: agent-of-site-0, for_s: 3.6}
                  - {at_s: 7.9, do: kill, node: forwarder-of-site-0, disk: old, for_s: %s}
                """.formatted(2.4 + seed * 0.06);
        assertThat(SimulatedRun.of(seed, scenario).figure("/fallbacks/sites")).isPositive();
    }
}
