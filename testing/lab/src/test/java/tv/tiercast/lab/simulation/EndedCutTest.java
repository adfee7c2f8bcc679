package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.ledger.Reason;

/** Site 0 is cut off from second 4 to second 14, and its budget changes meanwhile. */
class EndedCutTest {
    private static final String SCENARIO = """
            duration_s: 30
            round_trip_ms: 10
            sites: {count: 2, viewers: 60, spread: 0}
            links: {phone: fiber, tablet: fiber, tv: fiber}
            zaps_per_hour: 0
            turnover_per_hour: 0
            events:
              - {at_s: 4, do: cut_off, sites: 0, for_s: 10}
            """;
    private static final String CUT = "  - {do: budget, sites: 0, to_share_of_need: 0.1, %s}\n";

    @ParameterizedTest
    @ValueSource(strings = {"at_s: 7, for_s: 3", "at_s: 7, for_s: 6.9", "at_s: 4.7, for_s: 1, by: link"})
    void aCutThatEndedUnheardMovesNobody(String when) {
        assertThat(lowerings(CUT.formatted(when))).isZero();
    }

    @Test
    void norDoesItWhenTheAgentsRestartMeanwhile() {
        assertThat(lowerings(CUT.formatted("at_s: 7, for_s: 3") + """
                          - {at_s: 8, do: kill, node: agent-of-site-0, for_s: 1}
                          - {at_s: 8, do: kill, node: standby-of-site-0, for_s: 1}
                        """)).isZero();
    }

    @Test
    void norWhenOnlyAStandbyRemembersTheTable() {
        assertThat(lowerings(CUT.formatted("at_s: 7, for_s: 3") + """
                          - {at_s: 5, do: kill, node: agent-of-site-0, for_s: 15}
                          - {at_s: 6, do: kill, node: forwarder-of-site-0, for_s: 1}
                          - {at_s: 5, do: kill, node: all-controllers, for_s: 0.1}
                        """)).isZero();
    }

    @Test
    void norDoHundredsOfCuts() {
        assertThat(lowerings(CUT.formatted("at_s: 6, for_s: 0.005, every_s: 0.01, times: 600")))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"old", "empty"})
    void norWhenTheAgentsAndControllersRestartAfterTheOwnerHasPutALostTableBack(String disk) {
        assertThat(lowerings(CUT.formatted("at_s: 7, for_s: 3") + """
                          - {at_s: 5, do: kill, node: forwarder-of-site-0, disk: %s, for_s: 0.5}
                          - {at_s: 5, do: kill, node: all-controllers, for_s: 0.1}
                          - {at_s: 12, do: kill, node: agent-of-site-0, for_s: 2}
                          - {at_s: 12, do: kill, node: standby-of-site-0, for_s: 2}
                        """.formatted(disk)))
                .isZero();
    }

    @Test
    void norWhenAStandbyPutsALostTableBackForAnOwnerThatRestarts() {
        assertThat(lowerings(CUT.formatted("at_s: 7, for_s: 3") + """
                          - {at_s: 5, do: kill, node: forwarder-of-site-0, disk: empty, for_s: 0.5}
                          - {at_s: 5, do: kill, node: agent-of-site-0, for_s: 0.2}
                          - {at_s: 5, do: delay_reports, by_s: 20}
                          - {at_s: 12, do: kill, node: all-controllers, for_s: 0.1}
                        """)).isZero();
    }

    /** After a first recovery, the hold would be 30 s. */
    @Test
    void norDoesOneBehindAFallbackLengthenTheNextHold() {
        String events = """
                  - {at_s: 4.1, do: budget, sites: 0, to_share_of_need: 0.6, by: link, for_s: 21}
                  - {at_s: 6, do: budget, sites: 0, to_share_of_need: 0.05, for_s: 1}
                  - {at_s: 23, do: budget, sites: 0, to_share_of_need: 0.2, for_s: 0.5}
                """;
        SimulatedRun run = SimulatedRun.of(1, SCENARIO.replace("duration_s: 30", "duration_s: 40") + events);

        History history = run.history();
        List<Long> raisedUs = new ArrayList<>();
        history.parts()
                .forEach(part -> history.readPart(part, event -> {
                    if (event.getSite() == 0
                            && event.getDelivery().getHoldingsList().stream()
                                    .anyMatch(holding -> holding.getReason() == Reason.RECOVERY)) {
                        raisedUs.add(event.getAtUs() - history.window().getStartUs());
                    }
                }));
        assertThat(run.figure("/fallbacks/sites")).isPositive();
        assertThat(raisedUs).anyMatch(atUs -> atUs > 25_000_000 && atUs < 36_000_000);
    }

    @Test
    void aCutThatStillStandsIsApplied() {
        assertThat(lowerings(CUT.formatted("at_s: 7"))).isGreaterThan(30);
    }

    private int lowerings(String events) {

        HistoryStore store = HistoryStore.inMemory();
        Simulation simulation = new Simulation(Plot.of(1, SCENARIO + events), store);

        assertThat(simulation.run().problems()).isEmpty();
        History history = History.open(store);
        long fromUs = history.window().getStartUs() + 4_000_000;
        Map<Long, Integer> kbps = new HashMap<>();
        AtomicInteger lowerings = new AtomicInteger();
        history.parts()
                .forEach(part -> history.readPart(part, event -> {
                    for (Holding holding : event.getDelivery().getHoldingsList()) {
                        Integer before = event.getSite() == 0 ? kbps.put(holding.getViewer(), holding.getKbps()) : null;
                        if (before != null && holding.getKbps() < before && event.getAtUs() > fromUs) {
                            lowerings.incrementAndGet();
                        }
                    }
                }));
        return lowerings.get();
    }

    @Test
    void aCutOffOfPartOfAHostIsRefusedRatherThanWidened() {
        Plot plot = Plot.of(1, SCENARIO.replace("count: 2", "count: 4"));
        assertThat(new Simulation(plot, HistoryStore.inMemory()).run().problems())
                .singleElement()
                .asString()
                .contains("sites 0,2 share their agents");
    }
}
