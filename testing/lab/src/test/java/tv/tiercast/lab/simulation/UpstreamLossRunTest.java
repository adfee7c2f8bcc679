package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.checker.history.History;
import tv.tiercast.protocol.ledger.Reason;

/** The viewers of a whole cluster send the same reports whether their feed loses 3%, or each of their lines. */
class UpstreamLossRunTest {
    private static final String SCENARIO = """
            duration_s: 25
            sites: {count: 2, viewers: 10, spread: 0}
            zaps_per_hour: 0
            turnover_per_hour: 0
            links: {phone: fiber, tablet: fiber, tv: fiber}
            reports: {paced: 0.5}
            events:
              - {at_s: 5, do: %s, loss_percent: 3}
              %s
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "- {at_s: 4, do: pause, node: forwarder-of-site-0, for_s: 6}",
                "- {at_s: 10, do: kill, node: forwarder-of-site-0, for_s: 3}",
                "- {at_s: 10, do: kill, node: agent-of-site-0, for_s: 3}"
            })
    void aFeedsLossMovesNobody(String fault) {
        assertThat(movedForTheirLinks(SCENARIO.formatted("upstream_loss", fault)))
                .isEmpty();
    }

    @Test
    void theSameLossOnEveryLineLowersEveryone() {
        assertThat(movedForTheirLinks(SCENARIO.formatted("last_mile", ""))).hasSize(20);
    }

    private Set<Long> movedForTheirLinks(String scenario) {
        History history = SimulatedRun.of(1, scenario).history();
        Set<Long> viewers = new HashSet<>();
        for (String part : history.parts()) {
            history.readPart(
                    part,
                    event -> event.getDelivery().getHoldingsList().stream()
                            .filter(holding ->
                                    holding.getReason() == Reason.LOSS || holding.getReason() == Reason.OWN_LINK)
                            .forEach(holding -> viewers.add(holding.getViewer())));
        }
        return viewers;
    }
}
