package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WokenAgentTest {
    @Test
    void anAgentThatSleptIntoACutOffRefusesRequestsInsteadOfSendingThemOn() {
        SimulatedRun run = SimulatedRun.of(1, """
                duration_s: 20
                round_trip_ms: 10
                agents_per_site: 1
                sites: {count: 2, viewers: 50}
                zaps_per_hour: 0
                turnover_per_hour: 0
                events:
                  - {at_s: 3, do: pause, node: agent-of-site-0, for_s: 2.3}
                  - {at_s: 3.15, do: cut_off, sites: 0, for_s: 8}
                  - {at_s: 5.35, do: tune, sites: 0, share: 0.5, over_s: 0.1}
                """);

        assertThat(run.figure("/requests/refused")).isGreaterThan(10);
        assertThat(run.figure("/tune_ms/n")).isZero();
    }
}
