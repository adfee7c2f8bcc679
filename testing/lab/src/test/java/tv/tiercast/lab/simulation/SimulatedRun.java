package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.lab.summary.Summary;
import tv.tiercast.protocol.Planning;

/** A scenario that has been played in simulated time, with every promise kept. */
record SimulatedRun(History history) {
    static SimulatedRun of(long seed, String scenario) {
        return of(Planning.usual(), seed, scenario);
    }

    static SimulatedRun of(Planning planning, long seed, String scenario) {
        HistoryStore store = HistoryStore.inMemory();
        SeedOutcome outcome = new Simulation(Plot.of(seed, scenario), planning, store).run();
        assertThat(outcome.problems()).isEmpty();
        return new SimulatedRun(History.open(store));
    }

    double figure(String pointer) {
        return Summary.of(history, Map.of()).toJson().requiredAt(pointer).asDouble();
    }
}
