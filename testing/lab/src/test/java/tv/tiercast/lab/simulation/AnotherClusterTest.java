package tv.tiercast.lab.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.client.Measurement;
import tv.tiercast.client.Viewer;
import tv.tiercast.client.ViewerListener;
import tv.tiercast.controller.operator.Operator;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.restore.Foundings;
import tv.tiercast.controller.restore.Generations;
import tv.tiercast.lab.conduct.Node;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.simulator.World;

/** The controllers' disks are lost, and a cluster is made anew from the same keys and the same first network. */
class AnotherClusterTest {
    private final World world = new World(1);
    private final Scenario scenario = Scenario.parse("""
            duration_s: 10
            agents_per_site: 1
            sites: {count: 2, viewers: 10}
            """);
    private final TicketKey masterKey = MasterKeys.generate(1, world.random()::nextLong);
    private final Settings first = SettingsEdits.first(new Population(scenario).network(), masterKey, ByteString.EMPTY);
    private final SimFleet fleet = new SimFleet(world, scenario, 1);
    private final Map<Long, Integer> toldKbps = new HashMap<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsSitesKeepEverythingForARestoreWithoutABackup(boolean restarted) {
        fleet.start(Foundings.due(first));
        world.runFor(ofSeconds(10));
        NetworkConfig.Builder changed = first.getConfig().toBuilder();
        changed.getSitesBuilder(0).setUplinkKbps(1_000_000);
        changed.getChannelsBuilder(0).setName("renamed");
        change(settings ->
                SettingsEdits.withOverride(SettingsEdits.withConfig(settings, changed.build()), 0, 7, Priority.BASIC));
        tune(1);
        world.runFor(ofSeconds(15));
        Map<Long, Integer> before = Map.copyOf(toldKbps);
        assertThat(before.get(1L)).isPositive();

        replaceTheCluster(Foundings.due(first));
        if (restarted) {
            restartTheSitesAgentsFirst();
        }
        change(settings -> SettingsEdits.withOverride(settings, 0, 8, Priority.BASIC));
        tune(2);
        world.runFor(ofSeconds(30));
        assertThat(toldKbps).isEqualTo(before);
        assertThat(operator().settings().getConfig()).isEqualTo(first.getConfig());
        assertThat(SettingsEdits.overridesOf(operator().settings(), 0).viewers())
                .containsExactly(8L);
        assertThat(operator().vitals().get(0).getConcernsList())
                .anyMatch(concern -> concern.getName().equals("agent_refused"));

        replaceTheCluster(Generations.restoredFromFile(first));
        assertThat(toldKbps).isEqualTo(before);
        assertThat(operator().settings().getConfig().toBuilder().setVersion(1).build())
                .isEqualTo(changed.build());
        assertThat(SettingsEdits.overridesOf(operator().settings(), 0).viewers())
                .containsExactly(7L);
        tune(3);
        assertThat(toldKbps.get(3L)).isPositive();
    }

    private void replaceTheCluster(Settings settings) {
        List<Runnable> starts = fleet.founders().stream().map(SimHost::kill).toList();
        fleet.createCluster(settings);
        starts.forEach(Runnable::run);
        world.runFor(ofSeconds(15));
    }

    /** They then hear the controllers before they can know whose their sites are. */
    private void restartTheSitesAgentsFirst() {
        List<Runnable> starts = Stream.of(Node.agent(0), Node.agent(1), Node.forwarder(0), Node.forwarder(1))
                .map(node -> fleet.host(node).kill())
                .toList();
        for (Runnable start : starts) {
            start.run();
            world.runFor(ofSeconds(2));
        }
    }

    private Operator operator() {
        return fleet.runningControllers().get(0).operator();
    }

    private void change(UnaryOperator<Settings> edit) {
        var done = operator().updateSettings(edit.apply(operator().settings()));
        world.runUntil("the change", ofSeconds(10), done::isDone);
        assertThat(done.join()).isTrue();
    }

    private void tune(long id) {
        Viewer viewer = new Viewer(
                world.machine("box-" + id).boot(),
                fleet.routes().get(0).agent(),
                SiteKey.derive(masterKey, 0).issue(id, Priority.STANDARD, 0),
                "tv",
                new ViewerListener() {
                    @Override
                    public void onAssignment(Assignment place) {
                        toldKbps.put(id, place.getKbps());
                    }

                    @Override
                    public Measurement measure() {
                        return Measurement.ofBandwidth(100_000);
                    }
                });
        world.runUntil("the answer", ofSeconds(10), viewer.tune(1)::isDone);
    }
}
