package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.checker.replay.Promise;

/** A scenario passes as it is, and breaks a promise once a node is given a bug. */
final class PlantedBug {
    private static final String FLEET = """
            duration_s: 16
            round_trip_ms: 10
            sites: {count: 2, viewers: 40, spread: 0}
            channels: {count: 60}
            priorities: {critical: 1, premium: 1, standard: 1, basic: 1}
            links: {phone: fiber, tablet: fiber, tv: fiber}
            reports: {lost: 0, late: 0}
            """;

    private PlantedBug() {}

    static void assertCaught(Promise promise, String words, String events, Consumer<Tampering> bug) {
        Plot plot = Plot.of(1, FLEET + events);
        assertThat(new Simulation(plot, HistoryStore.inMemory()).run().problems())
                .isEmpty();

        Simulation buggy = new Simulation(plot, HistoryStore.inMemory());
        bug.accept(new Tampering(buggy, plot.scenario()));
        SeedOutcome outcome = buggy.run();
        assertThat(outcome.crash()).isNull();
        assertThat(outcome.verdict().passed()).isFalse();
        assertThat(outcome.verdict().violations())
                .anyMatch(violation ->
                        violation.promise() == promise && violation.what().contains(words));
    }
}
