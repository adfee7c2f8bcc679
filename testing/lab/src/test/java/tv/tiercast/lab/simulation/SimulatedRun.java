package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import tv.tiercast.checker.Checker;
import tv.tiercast.checker.Verdict;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.checker.history.HistoryWriter;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.lab.summary.Summary;

/** A scenario that has been played in simulated time, with every promise kept. */
record SimulatedRun(HistoryStore store, History history) {
    static SimulatedRun of(long seed, String scenario) {

        HistoryStore store = HistoryStore.inMemory();
        SeedOutcome outcome = new Simulation(Plot.of(seed, scenario), store).run();
        assertThat(outcome.problems()).isEmpty();
        return new SimulatedRun(store, History.open(store));
    }

    /** The findings of a checker that hears of no fault, as in a real run whose machines are only overloaded. */
    List<String> findingsWithoutAllowances() {
        try (HistoryWriter<RunEvent> run = HistoryWriter.forRun(store)) {
            history.runEvents().stream()
                    .filter(event -> !event.hasFault() && !event.hasFaultUndone())
                    .forEach(run::write);
        }
        return Checker.checkOnThisThread(History.open(store)).violations().stream()
                .map(Verdict::headline)
                .toList();
    }

    double figure(String pointer) {
        return Summary.of(history, Map.of()).toJson().requiredAt(pointer).asDouble();
    }
}
