package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.checker.Checker;

class WokenViewerTest {
    /** An agent without keys turns Hellos away, so the viewers fall asleep in long pauses between them. */
    @Test
    void aViewerThatSleptBetweenTwoHellosSendsTheSecond() {
        SimulatedRun run = SimulatedRun.of(1, """
                duration_s: 20
                agents_per_site: 1
                sites: {count: 2, viewers: 30}
                zaps_per_hour: 0
                turnover_per_hour: 0
                reports: {lost: 0.2}
                events:
                  - {at_s: 4.118, do: cut_off, sites: 0, for_s: 11}
                  - {at_s: 4.12, do: kill, node: forwarder-of-site-0, disk: empty, for_s: 0.1}
                  - {at_s: 4.12, do: kill, node: agent-of-site-0, for_s: 0.2}
                  - {at_s: 12, do: sleep, sites: 0, share: 1, for_s: 2.8}
                  - {at_s: 16.5, do: budget, sites: 0, to_share_of_need: 0.3, by: operator}
                """);

        assertThat(Checker.check(run.history()).counts()).containsEntry("durable", 0L);
    }
}
