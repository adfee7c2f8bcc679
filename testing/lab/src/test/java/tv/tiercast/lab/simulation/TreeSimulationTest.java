package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;

/** Whole clusters whose sites have branches. {@link Mix#TREE} adds faults. */
class TreeSimulationTest {
    @Test
    void narrowBranchesBindFromTheNetworksFileToTheForwarder() {
        assertThat(meanUplinkMbps("branch_mbps: 15", "[]")).isBetween(20.0, 30.0);
    }

    @Test
    void soDoTheCutsOfAnOperatorAndOfAMonitor() {
        String cuts =
                "[{at_s: 0, do: budget, link: b0, to_mbps: 15}, {at_s: 0, do: budget, link: b1, to_mbps: 15, by: link}]";
        assertThat(meanUplinkMbps("branch_mbps: 1000", cuts)).isBetween(20.0, 31.0);
    }

    private static double meanUplinkMbps(String rate, String events) {
        HistoryStore store = HistoryStore.inMemory();
        String scenario = """
                duration_s: 30
                sites: {count: 2, viewers: 40, spread: 0, branches: 2, %s}
                turnover_per_hour: 0
                events: %s
                """.formatted(rate, events);
        assertThat(new Simulation(Plot.of(1, scenario), store).run().problems()).isEmpty();
        return new SimulatedRun(store, History.open(store)).figure("/uplink_mbps_mean");
    }
}
