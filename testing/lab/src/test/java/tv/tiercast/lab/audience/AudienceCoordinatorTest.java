package tv.tiercast.lab.audience;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.World;

class AudienceCoordinatorTest {
    private static final Address RUNNER = Address.loopback(7000);

    private final World world = new World(1);

    @ParameterizedTest
    @CsvSource({"1, 10, false", "2, 10, true", "1, 11, true"})
    void aShareThatWouldPlayAnotherScenarioIsTurnedAway(int seed, int cutAtS, boolean turnedAway) {
        Platform runner = boot("runner");
        new AudienceCoordinator(
                runner,
                runner.newLoop("runner"),
                RUNNER,
                scenario(1, 10),
                1,
                HistoryStore.inMemory(),
                new AudienceNews());
        List<SiteRoute> routes = List.of(new SiteRoute(SiteSet.ALL, ToySite.AGENT, ToySite.FORWARDER));
        ShareSettings settings =
                new ShareSettings("a", scenario(seed, cutAtS), routes, MasterKeys.generate(1, () -> 5), RUNNER, 1);
        ShareNode share = new ShareNode(boot("share"), settings, null);
        world.runFor(Duration.ofSeconds(1));

        assertThat(share.finished().isCompletedExceptionally()).isEqualTo(turnedAway);
    }

    private Platform boot(String name) {
        return world.machine(name, new Identity(Identity.Role.MONITOR, name, SiteSet.ALL))
                .boot();
    }

    private static Scenario scenario(int seed, int cutAtS) {
        return Scenario.parse("{seed: %d, sites: {count: 2, viewers: 5}, events: [{at_s: %d, do: budget, to_mbps: 5}]}"
                .formatted(seed, cutAtS));
    }
}
