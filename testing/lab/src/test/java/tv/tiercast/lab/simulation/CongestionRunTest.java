package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.checker.history.History;
import tv.tiercast.lab.summary.DeliveryTable;

/** A whole cluster whose site loses packets, and hears of no cut. Half of its viewers report only what they receive. */
class CongestionRunTest {
    private static final String SCENARIO = """
            duration_s: %d
            sites: {count: 2, viewers: 30, spread: 0}
            zaps_per_hour: 0
            turnover_per_hour: 0
            links: {phone: fiber, tablet: fiber, tv: fiber}
            reports: {paced: 0.5}
            events:
              - {at_s: 20, %s}
              %s
            """;
    private static final String SHRINKS = "do: budget, by: nobody, to_share_of_need: 0.4, for_s: 15";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "- {at_s: 21.25, do: kill, node: agent-of-site-0, for_s: 20}",
                "- {at_s: 21, do: kill, node: leader-of-site-0, for_s: 20}",
                "- {at_s: 24, do: kill, node: forwarder-of-site-0, for_s: 1}",
                "- {at_s: 24, do: kill, node: forwarder-of-site-0, disk: empty, for_s: 1}"
            })
    void anUplinkThatShrinksIsFittedAndItsReturnIsFound(String fault) {
        NavigableMap<Double, Long> loads = loads(90, SHRINKS, fault);
        long needKbps = loads.floorEntry(20.0).getValue();

        assertThat(loads.floorEntry(22.0).getValue()).isBetween(needKbps * 3 / 10, needKbps * 4 / 10);
        assertThat(loads.subMap(22.0, 35.0).values()).allMatch(kbps -> kbps <= needKbps * 4 / 10);
        assertThat(loads.lastEntry().getValue()).isGreaterThanOrEqualTo(needKbps * 98 / 100);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 30})
    void lossAtTheHeadEndLeavesNobodyLow(int percent) {
        NavigableMap<Double, Long> loads = loads(60, "do: upstream_loss, loss_percent: " + percent, "");
        long needKbps = loads.floorEntry(20.0).getValue();

        assertThat(loads.floorEntry(22.0).getValue()).as("the trial").isLessThan(needKbps);
        assertThat(loads.tailMap(loads.floorKey(38.0)).values()).allMatch(kbps -> kbps >= needKbps * 98 / 100);
    }

    @Test
    void oneBadChannelMovesNobody() {
        NavigableMap<Double, Long> loads = loads(40, "do: upstream_loss, channel: 1, loss_percent: 30", "");

        assertThat(loads.tailMap(20.0).values()).allMatch(loads.floorEntry(20.0).getValue()::equals);
    }

    /** After each delivery, by its second of the scenario. */
    private static NavigableMap<Double, Long> loads(int durationS, String event, String fault) {
        History history =
                SimulatedRun.of(1, SCENARIO.formatted(durationS, event, fault)).history();
        NavigableMap<Double, Long> loads = new TreeMap<>();
        DeliveryTable table = new DeliveryTable();
        history.parts()
                .forEach(part -> history.readPart(part, seen -> {
                    if (seen.hasDelivery() && seen.getSite() == 0) {
                        table.apply(seen.getDelivery(), (viewer, before, after) -> {});
                        loads.put((seen.getAtUs() - history.window().getStartUs()) / 1e6, table.loadKbps());
                    }
                }));
        return loads;
    }
}
