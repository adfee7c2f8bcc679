package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.checker.history.History;

/** Steady delays between a site and its controllers, and between viewers and their site, use up a report's 5 s. */
class SlowPathTest {
    private static final String SCENARIO = """
            duration_s: 75
            round_trip_ms: %d
            agents_per_site: 1
            sites: {count: 2, viewers: 12, spread: 0}
            links: {phone: fiber, tablet: fiber, tv: fiber}
            zaps_per_hour: 0
            turnover_per_hour: 0
            events:
              - {at_s: 1, do: delay_reports, by_s: %s}
              - {at_s: 40, do: budget, to_share_of_need: 0.3, for_s: 5}
              - {at_s: 65, do: last_mile, scale: 0.0005}
            """;

    @ParameterizedTest
    @CsvSource({"1200, 0.01", "1600, 0.01", "10, 1.2", "10, 2", "1200, 1.2"})
    void viewersRecoverFromACutAndFollowTheirLinksDown(int roundTripMs, String reportDelayS) {
        History history = SimulatedRun.of(1, SCENARIO.formatted(roundTripMs, reportDelayS))
                .history();

        Map<Long, Integer> before = ratesAt(history, 39);
        assertThat(ratesAt(history, 45)).isNotEqualTo(before);
        assertThat(ratesAt(history, 64)).isEqualTo(before);
        assertThat(ratesAt(history, 75).values()).isNotEmpty().allMatch(kbps -> kbps == 400);
    }

    private static Map<Long, Integer> ratesAt(History history, int second) {
        long atUs = history.window().getStartUs() + second * 1_000_000L;
        Map<Long, Integer> rates = new HashMap<>();
        history.parts()
                .forEach(part -> history.readPart(part, event -> {
                    if (event.hasAssignment() && event.getAtUs() <= atUs) {
                        rates.put(event.getViewer(), event.getAssignment().getKbps());
                    }
                }));
        return rates;
    }
}
