package tv.tiercast.lab.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.History;
import tv.tiercast.protocol.forwarder.Holding;

/** The owner and the forwarder restart just after a raise was delivered, and reports then come too late to be used. */
class LostRaiseTest {
    private static final String SCENARIO = """
            duration_s: 20
            round_trip_ms: 10
            agents_per_site: 2
            sites: {count: 2, viewers: 10}
            links: {phone: fiber, tablet: fiber, tv: fiber}
            zaps_per_hour: 0
            turnover_per_hour: 0
            events:
              - {at_s: 0, do: last_mile, scale: 0.01, for_s: 3}
            """;
    private static final String FAULTS = """
              - {at_s: %1$s, do: kill, node: agent-of-site-0, for_s: 0.005}
              - {at_s: %1$s, do: kill, node: forwarder-of-site-0, disk: %2$s, for_s: 0.05}
              - {at_s: %1$s, do: delay_reports, by_s: 9, for_s: 2}
            """;

    @Test
    void aRaiseOutlivesAnOldDisk() {
        restartAfter(2, "old");
    }

    @Test
    void itDoesOnceTheStandbyHasBeenTold() {
        restartAfter(200, "old");
    }

    @Test
    void itDoesIfTheDiskIsKept() {
        restartAfter(2, "kept");
    }

    /** The run fails if it breaks a promise. */
    private void restartAfter(long ms, String disk) {
        SimulatedRun.of(1, SCENARIO + FAULTS.formatted((firstRaiseMs() + ms) / 1e3, disk));
    }

    /** It is read from a run without the faults, so that they follow it wherever it falls. */
    private long firstRaiseMs() {
        History history = SimulatedRun.of(1, SCENARIO).history();
        Map<Long, Integer> rates = new HashMap<>();
        List<Long> raisesMs = new ArrayList<>();
        history.parts()
                .forEach(part -> history.readPart(part, event -> {
                    long atMs = (event.getAtUs() - history.window().getStartUs()) / 1_000;
                    for (Holding holding : event.getDelivery().getHoldingsList()) {
                        Integer before = rates.put(holding.getViewer(), holding.getKbps());
                        if (event.getSite() == 0 && atMs > 4_000 && before != null && before < holding.getKbps()) {
                            raisesMs.add(atMs);
                        }
                    }
                }));
        return raisesMs.get(0);
    }
}
