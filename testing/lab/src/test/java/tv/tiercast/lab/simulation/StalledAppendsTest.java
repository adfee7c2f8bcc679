package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

/** What a site sends to one controller is held up for 9 s, while its viewers' links shrink. One of the three leads. */
class StalledAppendsTest {
    private static final String SCENARIO = """
            duration_s: 14
            round_trip_ms: 10
            agents_per_site: 1
            sites: {count: 2, viewers: 10, spread: 0}
            links: {phone: fiber, tablet: fiber, tv: fiber}
            zaps_per_hour: 0
            turnover_per_hour: 0
            events:
              - {at_s: 5, do: last_mile, scale: 0.02}
            """;

    @ParameterizedTest
    @ValueSource(strings = {"controller-0", "controller-1", "controller-2"})
    void theSiteStillFollowsTheirLinks(String unreached) {
        HistoryStore store = HistoryStore.inMemory();
        Simulation simulation = new Simulation(Plot.of(1, SCENARIO), store);
        World world = simulation.world();
        world.after(Duration.ofSeconds(4), () -> {
            var stall = world.network().blockOneWay(named(world, "agent-0"), named(world, unreached));
            world.after(Duration.ofSeconds(9), stall::heal);
        });

        assertThat(simulation.run().problems()).isEmpty();

        History history = History.open(store);
        List<Long> loweredUs = new ArrayList<>();
        history.parts()
                .forEach(part -> history.readPart(part, event -> {
                    if (event.getSite() == 0 && event.getAssignment().getReason() == Reason.OWN_LINK) {
                        loweredUs.add(event.getAtUs() - history.window().getStartUs());
                    }
                }));
        assertThat(loweredUs).anyMatch(atUs -> atUs > 5_000_000 && atUs < 10_000_000);
    }

    private static List<Machine> named(World world, String name) {
        return world.machines().stream()
                .filter(machine -> machine.name().equals(name))
                .toList();
    }
}
