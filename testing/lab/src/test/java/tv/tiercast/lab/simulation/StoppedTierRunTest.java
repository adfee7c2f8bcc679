package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.Holding;

/** One TV at each site of a whole cluster, on a channel whose encoder stops. */
class StoppedTierRunTest {
    private static final String SCENARIO = """
            duration_s: 50
            sites: {count: 2, viewers: 1, spread: 0}
            channels: {count: 1}
            devices: {tv: 1, phone: 0, tablet: 0}
            zaps_per_hour: 0
            turnover_per_hour: 0
            links: {tv: fiber}
            reports: {paced: %d}
            events:
              - {at_s: 20, do: stop_tier, kbps: %d, for_s: 15}
              %s
            """;

    private record Held(long atUs, int kbps) {}

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void itLeavesAtOnceAndReturns(int paced) {
        List<Integer> kbps = kbpsAt(SCENARIO.formatted(paced, 4_500, ""), 19.9, 20.1, 34.9, 49);

        assertThat(kbps.subList(1, 3)).doesNotContain(4_500).allMatch(rate -> rate >= 2_500);
        assertThat(kbps.get(0)).isEqualTo(4_500);
        assertThat(kbps.get(3)).isGreaterThanOrEqualTo(4_500);
    }

    @Test
    void oneThatReportsOnlyWhatItReceivesIsParkedWhileOnlyADeadTierWouldFit() {
        String cut = "- {at_s: 15, do: budget, to_share_of_need: 0.1, for_s: 11}";

        assertThat(kbpsAt(SCENARIO.formatted(1, 400, cut), 25, 34))
                .satisfiesExactly(
                        during -> assertThat(during).isZero(),
                        after -> assertThat(after).isGreaterThan(400));
    }

    @Test
    void theCheckerCatchesAForwarderThatKeepsItsFindingsToItself() {
        String scenario = SCENARIO.formatted(0, 4_500, "");
        Simulation simulation = new Simulation(Plot.of(1, scenario), HistoryStore.inMemory());
        new Tampering(simulation, scenario)
                .frames(
                        "forwarder",
                        "",
                        FromForwarder::newBuilder,
                        frame -> frame.getEventsBuilderList().forEach(event -> {
                            if (event.hasCounters()) {
                                event.getCountersBuilder().clearTiers();
                            }
                            event.clearTiers();
                        }));

        assertThat(simulation.run().problems().toString()).contains("1 have stopped");
    }

    /** The other rules take the ledger's word for which tiers a viewer could have had. */
    @Test
    void theCheckerCatchesAForwarderThatCallsALiveTierDead() {
        String scenario = SCENARIO.substring(0, SCENARIO.indexOf("events:")).formatted(0);
        Simulation simulation = new Simulation(Plot.of(1, scenario), HistoryStore.inMemory());
        new Tampering(simulation, scenario)
                .frames(
                        "forwarder",
                        "agent",
                        FromForwarder::newBuilder,
                        frame -> frame.getEventsBuilderList().stream()
                                .filter(event -> event.hasCounters())
                                .forEach(event -> event.getCountersBuilder()
                                        .getTiersBuilder()
                                        .addDead(TierFacts.dead(1, 4_500))));

        assertThat(simulation.run().problems().toString()).contains("was neither stopped nor disabled");
    }

    private static List<Integer> kbpsAt(String scenario, double... seconds) {
        HistoryStore store = HistoryStore.inMemory();
        assertThat(new Simulation(Plot.of(1, scenario), store).run().problems()).isEmpty();
        History history = History.open(store);
        List<Held> held = new ArrayList<>();
        List<Long> changesUs = new ArrayList<>();
        for (String part : history.parts()) {
            history.readPart(part, event -> {
                if (event.getSite() != 0) {
                    return;
                }
                if (event.hasTiers()) {
                    changesUs.add(event.getAtUs());
                }
                for (Holding holding : event.getDelivery().getHoldingsList()) {
                    held.add(new Held(event.getAtUs(), holding.getKbps()));
                }
            });
        }
        List<Integer> kbps = new ArrayList<>();
        for (double atS : seconds) {
            kbps.add(held.stream()
                    .filter(each -> each.atUs - changesUs.get(0) <= (atS - 20) * 1e6)
                    .map(Held::kbps)
                    .reduce(0, (earlier, later) -> later));
        }
        return kbps;
    }
}
