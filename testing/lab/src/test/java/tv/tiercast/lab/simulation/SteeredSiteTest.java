package tv.tiercast.lab.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tv.tiercast.client.Measurement;
import tv.tiercast.client.Viewer;
import tv.tiercast.client.ViewerListener;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.forwarder.ForwarderNode;
import tv.tiercast.forwarder.ForwarderSettings;
import tv.tiercast.forwarder.plane.ByteCounters;
import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.forwarder.plane.Feed;
import tv.tiercast.forwarder.plane.Holdings;
import tv.tiercast.lab.conduct.Node;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.runtime.Platform;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

/** What a forwarder does must reach the leader through the agent, and the leader's answer must reach the viewer. */
class SteeredSiteTest {
    private final World world = new World(1);
    private final Scenario scenario = Scenario.parse("""
            duration_s: 10
            agents_per_site: 1
            sites: {count: 2, viewers: 10}
            """);

    private final TicketKey masterKey = MasterKeys.generate(1, world.random()::nextLong);
    private final Map<Long, Integer> toldKbps = new HashMap<>();
    private SimFleet fleet;

    @BeforeEach
    void makeFleet() {
        fleet = new SimFleet(world, scenario, 1);
    }

    /** Channel 1 has an address only for its lowest tier, and channel 2 has none. */
    @Test
    void viewersAreKeptOffInventedAddressesWhileTheirForwarderSteersVideo() {
        NetworkConfig.Builder network = new Population(scenario).network().toBuilder();
        network.getSitesBuilder(0).setUplinkKbps(1_000_000);
        int realKbps = network.getChannels(0).getTiers(0).getKbps();
        network.getChannelsBuilder(0)
                .getTiersBuilderList()
                .forEach(tier -> tier.setInvented(tier.getKbps() > realKbps));
        network.getChannelsBuilder(1).getTiersBuilderList().forEach(tier -> tier.setInvented(true));
        fleet.start(SettingsEdits.first(network.build(), masterKey, ByteString.EMPTY));
        world.runUntil("the cluster", ofSeconds(30), () -> fleet.ailments().isEmpty());
        watch(1, 1);
        watch(2, 2);
        world.runFor(ofSeconds(15));
        Map<Long, Integer> before = Map.copyOf(toldKbps);
        assertThat(before.values()).hasSize(2).allMatch(kbps -> kbps > realKbps);

        restartForwarder((site, loop, clockUs) -> new SteeringPlane());
        assertThat(toldKbps).isEqualTo(Map.of(1L, realKbps, 2L, 0));
        watch(3, 1);
        assertThat(toldKbps).containsEntry(3L, realKbps);

        restartForwarder(ByteCounters.FACTORY);
        world.runFor(ofSeconds(20));
        assertThat(toldKbps).containsAllEntriesOf(before);
    }

    private void watch(long id, int channel) {
        Platform box = world.machine("box-" + id).boot();
        Viewer viewer = new Viewer(
                box,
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
        world.runUntil("the join", ofSeconds(10), viewer.tune(channel)::isDone);
    }

    private void restartForwarder(DataPlane.Factory planes) {
        Machine machine = fleet.host(Node.forwarder(0)).machine();
        var settings = new ForwarderSettings(SimFleet.forwarderAddress(0), Path.of("data"), fleet.sitesOf(0), 1, 4_096);
        machine.kill();
        machine.start(platform -> new ForwarderNode(platform, settings, planes));
        world.runFor(ofSeconds(5));
    }

    private static final class SteeringPlane implements DataPlane {
        @Override
        public void deliver(Holdings holdings, LongList viewers, long nowUs) {}

        @Override
        public long handoffUs() {
            return 1_000_000;
        }

        @Override
        public long sentBytes(long nowUs) {
            return 0;
        }

        @Override
        public long sentBytes(Feed feed, long openUs) {
            return 0;
        }
    }
}
