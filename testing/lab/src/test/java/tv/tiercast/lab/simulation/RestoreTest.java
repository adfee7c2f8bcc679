package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.checker.history.HistoryStore;

/** The cluster is made anew from a backup while a node of the site is down, and the site's agents know different ledgers. */
class RestoreTest {
    private static final String SCENARIO = """
            duration_s: 14
            round_trip_ms: 10
            sites: {count: 2, viewers: 20}
            zaps_per_hour: 6000
            events:
              - {at_s: 4, do: kill, node: %s, for_s: %d}
            """;

    @Test
    void whatChangedSinceTheBackupComesBackThoughEveryNodeOfTheSitesHasRestarted() {
        String scenario = """
                duration_s: 10
                agents_per_site: 1
                sites: {count: 2, viewers: 10}
                events:
                  - {at_s: 2, do: kill, node: agent-of-site-0, for_s: 1}
                  - {at_s: 2, do: kill, node: agent-of-site-1, for_s: 1}
                  - {at_s: 2, do: kill, node: forwarder-of-site-0, for_s: 3}
                  - {at_s: 2, do: kill, node: forwarder-of-site-1, for_s: 3}
                """;
        for (Twist.Kind loss : List.of(Twist.Kind.RESTORE, Twist.Kind.RECOVERY)) {
            List<Twist> twists = List.of(new Twist(Twist.Kind.EARLY_BACKUP, 0, 0, 0), new Twist(loss, 1, 3, 3));
            Plot plot = new Plot(1, scenario, 2, LadderShape.BUILT_IN, twists);
            assertThat(new Simulation(plot, HistoryStore.inMemory()).run().problems())
                    .as("%s", loss)
                    .isEmpty();
        }
    }

    /** The change after the backup withdraws the lowest tiers, with leave to park, at sites that are too small for the next. */
    @ParameterizedTest
    @EnumSource(names = {"RESTORE", "RECOVERY"})
    void tiersThatWereWithdrawnSinceTheBackupDoNotComeBackForTheViewersThatThisParked(Twist.Kind loss) {
        String scenario = """
                duration_s: 8
                sites: {count: 2, viewers: 13, uplink_mbps: 5}
                channels: {count: 60}
                zaps_per_hour: 0
                turnover_per_hour: 0
                """;
        List<Twist> twists = List.of(new Twist(Twist.Kind.EARLY_BACKUP, 0, 0, 0), new Twist(loss, 1, 1, 3));
        Plot plot = new Plot(1, scenario, 2, LadderShape.BUILT_IN, twists);

        assertThat(new Simulation(plot, HistoryStore.inMemory()).run().problems())
                .isEmpty();
    }

    @Test
    void aLeaveToParkInTheBackupHoldsAtSitesThatWereCutOffThroughTheChange() {
        String scenario = """
                duration_s: 10
                sites: {count: 2, viewers: 13, uplink_mbps: 5}
                channels: {count: 60}
                zaps_per_hour: 0
                turnover_per_hour: 0
                events:
                  - {at_s: 1, do: cut_off, sites: all, for_s: 5}
                """;
        List<Twist> twists =
                List.of(new Twist(Twist.Kind.CONFIG_CHANGE, 2, 0, 0), new Twist(Twist.Kind.RESTORE, 3, 1, 0));
        Plot plot = new Plot(1, scenario, 2, LadderShape.BUILT_IN, twists);

        assertThat(new Simulation(plot, HistoryStore.inMemory()).run().problems())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNetworkThatWaitsWhileTheForwardersAreDownLosesNothingThatTheyHold(boolean lostAgain) {
        String scenario = """
                duration_s: 14
                agents_per_site: 1
                sites: {count: 2, viewers: 10}
                events:
                  - {at_s: 1, do: kill, node: agent-of-site-0, for_s: 3}
                  - {at_s: 1, do: kill, node: agent-of-site-1, for_s: 3}
                  - {at_s: 1, do: kill, node: forwarder-of-site-0, for_s: 10}
                  - {at_s: 1, do: kill, node: forwarder-of-site-1, for_s: 10}
                """;
        List<Twist> twists = List.of(
                new Twist(Twist.Kind.EARLY_BACKUP, 0, 0, 16),
                new Twist(Twist.Kind.RESTORE, 1, 1, 0),
                new Twist(Twist.Kind.BACKUP, 6, 0, 0),
                new Twist(Twist.Kind.RESTORE, 7, 1, 0));
        Plot plot = new Plot(1, scenario, 2, LadderShape.BUILT_IN, twists.subList(0, lostAgain ? 4 : 2));
        assertThat(new Simulation(plot, HistoryStore.inMemory()).run().problems())
                .isEmpty();
    }

    @Test
    void theOperatorsRetryOfAnEarlierNetworkDoesNotUndoALaterOne() {
        String scenario = """
                duration_s: 6
                sites: {count: 2, viewers: 5}
                """;
        IntStream.range(0, 6).parallel().forEach(seed -> {
            List<Twist> twists = List.of(
                    new Twist(Twist.Kind.EARLY_BACKUP, 0, 0, 16),
                    new Twist(Twist.Kind.RESTORE, 1, 1, 0),
                    new Twist(Twist.Kind.CONFIG_CHANGE, 2.02 + seed / 30.0, 0, 3));
            Plot plot = new Plot(seed, scenario, 2, LadderShape.BUILT_IN, twists);
            assertThat(new Simulation(plot, HistoryStore.inMemory()).run().problems())
                    .as("seed %d", seed)
                    .isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"forwarder-of-site-0", "agent-of-site-0"})
    void theSiteAndTheControllersEndWithOneHistory(String node) {
        IntStream.range(0, 12).parallel().forEach(seed -> {
            Twist restore = new Twist(Twist.Kind.RESTORE, 4 + seed / 20.0, 0.5, 0);
            Plot plot =
                    new Plot(seed, SCENARIO.formatted(node, 3 + seed % 3), 2, LadderShape.BUILT_IN, List.of(restore));

            assertThat(new Simulation(plot, HistoryStore.inMemory()).run().problems())
                    .as("seed %d", seed)
                    .isEmpty();
        });
    }
}
