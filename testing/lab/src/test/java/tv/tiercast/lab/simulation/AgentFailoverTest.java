package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.lab.summary.Summary;

/** Whole clusters in simulated time, which counts waits and round trips but no CPU. Every viewer is behind a NAT. */
class AgentFailoverTest {
    private static final String FLEET = """
            duration_s: 25
            round_trip_ms: 10
            sites: {count: 2, viewers: 200, spread: 0}
            messages_lost: 0
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    kill                       | link
                    kill                       | operator
                    pause                      | link
                    kill, silent: true         | operator
                    isolate, from: controllers | link
                    """)
    void aStormIsHeardInTimeThoughTheAgentFailsTwice(String fault, String by) {
        JsonNode summary = play(FLEET + """
                zaps_per_hour: 2000
                events:
                  - {at_s: 4, do: budget, to_share_of_need: 0.3, by: %2$s, for_s: 3}
                  - {at_s: 4.002, do: %1$s, node: agent-of-site-0, for_s: 1}
                  - {at_s: 20, do: budget, to_share_of_need: 0.2, by: %2$s}
                  - {at_s: 19.995, do: %1$s, node: agent-of-site-0}
                """.formatted(fault, by));

        assertThat(summary.at("/time_to_fit_failed_ms/n").asInt()).isGreaterThan(100);
        assertThat(summary.at("/time_to_fit_ms/max").asDouble()).isLessThan(250);
        assertThat(summary.at("/tune_ms/max").asDouble()).isLessThan(1_000);
        assertThat(summary.at("/failovers/agent_takeovers").asInt()).isEqualTo(2);
    }

    @Test
    void viewersThatJoinedJustBeforeTheOwnerFailedHearOfTheStandbysCut() {
        JsonNode summary = play(FLEET.replace("duration_s: 25", "duration_s: 8") + """
                turnover_per_hour: 360
                events:
                  - {at_s: 3.995, do: kill, node: agent-of-site-0}
                  - {at_s: 4, do: budget, to_share_of_need: 0.3, by: link}
                """);

        assertThat(summary.at("/time_to_fit_ms/n").asInt()).isGreaterThan(100);
        assertThat(summary.at("/time_to_fit_ms/max").asDouble()).isLessThan(250);
    }

    @Test
    void aStandbyFitsAnOperatorsCutBeforeItOwnsTheSite() {
        JsonNode summary = play(FLEET + """
                events:
                  - {at_s: 3.95, do: pause, node: agent-of-site-0, for_s: 1}
                  - {at_s: 4, do: budget, sites: 0, to_share_of_need: 0.3, by: operator}
                """);

        assertThat(summary.at("/fallbacks/sites").asInt()).isEqualTo(1);
    }

    @Test
    void faultsOfAnythingButTheActiveAgentChangeNoOwner() {
        SimulatedRun run = SimulatedRun.of(1, FLEET + """
                events:
                  - {at_s: 4, do: cut_off, for_s: 3.5}
                  - {at_s: 11, do: pause, node: all-controllers, for_s: 3.5}
                  - {at_s: 19, do: kill, node: leader-of-site-0, for_s: 1}
                  - {at_s: 20, do: kill, node: forwarder-of-site-0, for_s: 1}
                  - {at_s: 20, do: pause, node: standby-of-site-1, for_s: 2}
                """);

        // An owner that plans opens its site again after the forwarder's restart, which takes an epoch.
        assertThat(run.figure("/failovers/agent_takeovers")).isEqualTo(1);
        assertThat(run.history().runEvents())
                .filteredOn(RunEvent::hasLedger)
                .extracting(event -> event.getLedger().getOwner().getCertificate())
                .containsExactlyInAnyOrder("agent agent-0", "agent agent-1");
    }

    /** Some viewers are still on trial at second 12. The same fault at the very end gives the same run up to then. */
    @Test
    void aTakeoverAddsNoMoveAtASiteThatIsSettling() {
        SimulatedRun run = killTheOwnerAtHalfTheNeed(FLEET, 12);
        SimulatedRun control = killTheOwnerAtHalfTheNeed(FLEET, 24.9);

        assertThat(run.figure("/failovers/agent_takeovers")).isEqualTo(1);
        assertThat(moves(run, 0, 12)).isEqualTo(moves(control, 0, 12));
        assertThat(moves(run, 12, Long.MAX_VALUE)).containsExactlyInAnyOrderElementsOf(moves(control, 12, 24));
    }

    @Test
    void aTakeoverMovesNobodyAtASettledSite() {
        SimulatedRun run = killTheOwnerAtHalfTheNeed(FLEET.replace("duration_s: 25", "duration_s: 45"), 27);

        assertThat(run.figure("/failovers/agent_takeovers")).isEqualTo(1);
        assertThat(moves(run, 27, Long.MAX_VALUE)).isEmpty();
    }

    private static SimulatedRun killTheOwnerAtHalfTheNeed(String fleet, double atS) {
        return SimulatedRun.of(1, fleet + """
                zaps_per_hour: 0
                turnover_per_hour: 0
                links: {phone: fiber, tablet: fiber, tv: fiber}
                events:
                  - {at_s: 0, do: budget, to_share_of_need: 0.5}
                  - {at_s: %s, do: kill, node: agent-of-site-0}
                """.formatted(atS));
    }

    private static List<String> moves(SimulatedRun run, long fromS, long untilS) {
        History history = run.history();
        Map<Long, Integer> heldKbps = new HashMap<>();
        List<String> moved = new ArrayList<>();
        for (String part : history.parts()) {
            history.readPart(
                    part,
                    event -> event.getDelivery().getHoldingsList().forEach(holding -> {
                        long second =
                                Math.floorDiv(event.getAtUs() - history.window().getStartUs(), 1_000_000);
                        Integer before = heldKbps.put(holding.getViewer(), holding.getKbps());
                        if (second >= fromS
                                && second < untilS
                                && !Integer.valueOf(holding.getKbps()).equals(before)) {
                            moved.add("viewer " + holding.getViewer() + " from " + before + " to " + holding.getKbps());
                        }
                    }));
        }
        assertThat(heldKbps).hasSize(400);
        return moved;
    }

    private JsonNode play(String scenario) {
        HistoryStore store = HistoryStore.inMemory();
        assertThat(new Simulation(Plot.of(1, scenario), store).run().problems()).isEmpty();
        return Summary.of(History.open(store), Map.of()).toJson();
    }
}
