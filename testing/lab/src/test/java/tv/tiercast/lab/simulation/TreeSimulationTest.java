package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;

/** Whole clusters whose sites have branches. The checker knows only uplinks, so it judges priority only where no branch binds. */
class TreeSimulationTest {
    @Test
    void narrowBranchesBindFromTheNetworksFileToTheForwarder() {
        HistoryStore store = HistoryStore.inMemory();
        SeedOutcome outcome = new Simulation(Plot.of(1, """
                duration_s: 30
                sites: {count: 2, viewers: 40, spread: 0, branches: 2, branch_mbps: 15}
                turnover_per_hour: 0
                """), store).run();

        assertThat(outcome.crash()).isNull();
        assertThat(outcome.verdict().counts())
                .allSatisfy((promise, broken) ->
                        assertThat(promise.equals("priority") ? 0 : broken).isZero());
        assertThat(new SimulatedRun(store, History.open(store)).figure("/uplink_mbps_mean"))
                .isBetween(20.0, 30.0);
    }

    /** {@code -Dseeds=N -Dseed=FIRST} plays others. */
    @Test
    void theUplinksPromisesHoldThroughFaults() {
        long first = Long.getLong("seed", 0);
        List<String> problems = LongStream.range(first, first + Long.getLong("seeds", 4))
                .parallel()
                .mapToObj(seed ->
                        new Simulation(withBranches(Plotter.draw(seed, Mix.DEFAULT)), HistoryStore.inMemory()).run())
                .filter(outcome -> !outcome.passed())
                .map(outcome -> "seed " + outcome.plot().seed() + ": "
                        + outcome.problems().get(0))
                .toList();

        assertThat(problems).isEmpty();
    }

    private static Plot withBranches(Plot plot) {
        String scenario = plot.scenario().replace("sites: {count:", "sites: {branches: 3, branch_mbps: 100000, count:");
        assertThat(scenario).contains("branches");
        return new Plot(plot.seed(), scenario, plot.shards(), plot.ladders(), plot.twists(), plot.posts());
    }
}
