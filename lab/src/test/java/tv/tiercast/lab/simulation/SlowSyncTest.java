package tv.tiercast.lab.simulation;

import static com.google.common.math.Quantiles.percentiles;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.checker.history.History;
import tv.tiercast.protocol.viewer.Answer;

/** Times are simulated. A simulated sync takes from a half to one and a half times its stated length. */
class SlowSyncTest {
    private static final String BUSY_SITES = """
            name: slow-sync
            duration_s: 16
            round_trip_ms: 10
            sites: {count: 4, viewers: 100}
            zaps_per_hour: 200
            events:
              - {at_s: 1, do: degrade, node: %s, fsync_ms: %d}
              - {at_s: 5, do: budget, sites: 0-1, to_share_of_need: 0.3, for_s: 3}
              - {at_s: 7.3, do: budget, sites: 2-3, to_share_of_need: 0.3, by: link, for_s: 3}
              - {at_s: 13.1, do: budget, to_share_of_need: 0.2}
            """;

    @ParameterizedTest
    @CsvSource({
        "all-controllers, 200, 1",
        "all-controllers, 500, 1",
        "all-controllers, 500, 3",
        "forwarder-of-site-0, 1000, 1"
    })
    void aCutOrARequestWaitsOnlyForTheSyncUnderWayAndItsOwn(String node, int syncMs, long seed) {
        SimulatedRun run = SimulatedRun.of(seed, BUSY_SITES.formatted(node, syncMs));

        double twoSyncsMs = 2 * 1.5 * syncMs;
        // A site falls back without waiting for the controllers' disks, but does wait for its own.
        boolean ownDisk = node.startsWith("forwarder");
        assertThat(run.figure("/time_to_fit_ms/max"))
                .isBetween(ownDisk ? syncMs / 2.0 : 0, ownDisk ? twoSyncsMs + 50 : syncMs / 2.0);
        assertThat(run.figure("/tune_ms/p50")).isBetween(syncMs / 2.0, 2.0 * syncMs);
        assertThat(percentiles().index(99).compute(waitsMs(run.history()))).isLessThan(twoSyncsMs + 50);
        // The slowest requests also wait for the same viewer's previous one.
        assertThat(run.figure("/tune_ms/max")).isLessThan(2 * twoSyncsMs + 50);
    }

    /** A fallback holds back the requests that are on their way until its answer, so their two syncs start with it. */
    private static List<Double> waitsMs(History history) {
        record Asked(int site, long viewer, long id) {}
        Map<Asked, Long> sinceUs = new HashMap<>();
        Map<Integer, Long> fallbacks = new HashMap<>();
        List<Double> waitsMs = new ArrayList<>();
        for (String part : history.parts()) {
            history.readPart(part, event -> {
                int site = event.getSite();
                long fallback = event.getDelivery().getFallbackNumber();
                if (event.hasRequest() && event.getAtUs() >= history.window().getStartUs()) {
                    sinceUs.put(
                            new Asked(
                                    site, event.getViewer(), event.getRequest().getId()),
                            event.getRequest().getDueUs());
                } else if (fallback > fallbacks.getOrDefault(site, 0L)) {
                    fallbacks.put(site, fallback);
                    sinceUs.replaceAll((asked, atUs) -> asked.site == site ? event.getAtUs() : atUs);
                } else if (event.hasAnswer() && event.getAnswer().getOutcome() != Answer.Outcome.PENDING) {
                    Long atUs = sinceUs.remove(
                            new Asked(site, event.getViewer(), event.getAnswer().getId()));
                    if (atUs != null) {
                        waitsMs.add((event.getAtUs() - atUs) / 1e3);
                    }
                }
            });
        }
        assertThat(sinceUs).isEmpty();
        return waitsMs;
    }
}
