package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An agent loses its core for seconds during a programme's end in a shortage. Its socket keeps every report. */
class StalledLaneTest {
    @ParameterizedTest
    @ValueSource(longs = {2, 3})
    void nobodyIsLoweredForWantOfAReportThatWaitsInTheSocket(long seed) {
        SimulatedRun run = SimulatedRun.of(seed, """
                duration_s: 30
                round_trip_ms: 10
                agents_per_site: 1
                sites: {count: 2, viewers: 667}
                events:
                  - {at_s: 6, do: budget, to_share_of_need: 0.5, by: link, for_s: 100}
                  - {at_s: 12, do: tune, sites: all, share: 0.7, over_s: 18}
                  - {at_s: 13, do: pause, node: agent-of-site-0, for_s: 2.2, every_s: 4, times: 4}
                """);

        assertThat(run.findingsWithoutAllowances()).noneMatch(finding -> finding.contains("lowered"));
    }
}
