package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.HistoryStore;

/**
 * Critical viewers queue at a site that is cut off while the controllers are recovered from an old disk. The plot is what is
 * left of a seed without the events that it does not need. Whether their requests come before the first survey depends on
 * the timing, so several are played.
 */
class ReturnAfterRestoreTest {
    private static final int TIMINGS = 13;
    private static final String SCENARIO = """
            name: seed-77310077
            seed: 77310077
            duration_s: 20
            controllers: 3
            agents_per_site: 3
            round_trip_ms: 60
            controller_round_trip_ms: 20
            sites: {count: 2, viewers: 452, uplink_mbps: 317}
            channels: {count: 400}
            priorities: {critical: 1, premium: 2, standard: 3, basic: 3}
            links: {phone: fiber, tablet: fiber, tv: fiber}
            zaps_per_hour: 20
            turnover_per_hour: 30
            reports: {lost: 0.0, duplicated: 0.05, late: 0.0, late_max_s: 12, paced: 0.3}
            messages_lost: 0.002
            events:
              - {at_s: 1.974, do: budget, sites: 0, to_share_of_need: 0.3, by: operator, for_s: 0.482}
              - {at_s: 3.004, do: tune, share: 0.8, over_s: 1.5}
              - {at_s: 3.667, do: budget, sites: all, to_share_of_need: 0.3, by: operator, for_s: 6.357}
              - {at_s: 4.004, do: kill, node: forwarder-of-site-0, for_s: 0.254}
              - {at_s: 4.025, do: cut_off, sites: "0", for_s: 7.126}
              - {at_s: 4.025, do: cut_off, sites: "1", for_s: 6.763}
              - {at_s: 5.438, do: tune, sites: 0, share: 0.2, over_s: 4}
              - {at_s: 5.475, do: arrive, priority: critical, sites: all, share: 0.8, over_s: 1}
              - {at_s: 5.479, do: budget, sites: all, to_share_of_need: 1.5, by: operator}
              - {at_s: 5.481, do: last_mile, sites: 1, devices: phone, loss_percent: 0.02, every_s: 0.19, times: 7, for_s: 0.148}
            """;

    @Test
    void queuedRequestsLowerNobodyWhoCouldShareABetterGroup() {
        List<Twist> twists = List.of(
                new Twist(Twist.Kind.EARLY_BACKUP, 0, 0, 824), new Twist(Twist.Kind.RECOVERY, 4.025, 0.226, 421));
        for (int timing = 0; timing < TIMINGS; timing++) {
            Plot plot = new Plot(77310077 + timing, SCENARIO, 1, new LadderShape(0, 3, 0), twists);

            assertThat(new Simulation(plot, HistoryStore.inMemory()).run().problems())
                    .isEmpty();
        }
    }
}
