package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.forwarder.Holding;

/** Viewers are lowered for their links, their reports stop being of use, and then the forwarder loses its table. */
class SpoiledForwarderTest {
    private static final long RETURN_US = 15_000_000;
    private static final String SCENARIO = """
            name: spoiled-forwarder
            duration_s: 20
            round_trip_ms: 10
            sites: {count: 2, viewers: 30}
            links: {phone: fiber, tablet: fiber, tv: fiber}
            zaps_per_hour: 0
            turnover_per_hour: 0
            events:
              - {at_s: 0, do: last_mile, scale: 0.01}
              - {at_s: 8, do: delay_reports, by_s: 30}
              - {at_s: 14, do: kill, node: forwarder-of-site-0, disk: %s, for_s: 1}
            """;

    private final Map<Long, Integer> firstKbps = new HashMap<>();
    private final Map<Long, Integer> committedKbps = new HashMap<>();
    private final List<Holding> raised = new ArrayList<>();
    private long committedVersion;
    private long refilledUs = Long.MAX_VALUE;

    @ParameterizedTest
    @CsvSource({"old, false", "empty, false", "old, true", "empty, true"})
    void theTableIsRefilledWithinASecondAndNobodyGoesAboveItsCommittedTier(String disk, boolean agentToo) {
        String agentFault = agentToo ? "  - {at_s: 14, do: kill, node: agent-of-site-0, for_s: 1}\n" : "";
        History history =
                SimulatedRun.of(1, SCENARIO.formatted(disk) + agentFault).history();
        long startUs = history.window().getStartUs();
        history.parts().forEach(part -> history.readPart(part, event -> note(event, event.getAtUs() - startUs)));

        assertThat(committedKbps.keySet())
                .as("viewers that the old disk has on a higher tier")
                .filteredOn(viewer -> committedKbps.get(viewer) < firstKbps.get(viewer))
                .hasSizeGreaterThan(5);
        assertThat(refilledUs - RETURN_US).isLessThan(1_000_000);
        assertThat(raised).isEmpty();
    }

    private void note(SiteEvent event, long atUs) {
        if (event.getSite() != 0 || !event.hasDelivery() || atUs > 20_000_000) {
            return;
        }
        Delivery delivery = event.getDelivery();
        if (atUs < RETURN_US) {
            committedVersion = delivery.getVersion();
            for (Holding holding : delivery.getHoldingsList()) {
                firstKbps.merge(holding.getViewer(), holding.getKbps(), Math::max);
                committedKbps.put(holding.getViewer(), holding.getKbps());
            }
        } else if (delivery.getVersion() >= committedVersion) {
            refilledUs = Math.min(refilledUs, atUs);
            delivery.getHoldingsList().stream()
                    .filter(holding -> holding.getKbps() > committedKbps.get(holding.getViewer()))
                    .forEach(raised::add);
        }
    }
}
