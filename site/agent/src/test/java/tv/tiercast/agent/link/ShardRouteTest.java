package tv.tiercast.agent.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.site.ProbeKey;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.simulator.World;
import tv.tiercast.testing.OpenBug;

class ShardRouteTest {
    private final World world = new World(1);
    private int probes;

    /** A controller that is too busy to answer 6,000 agents must not get more from them than it does in calm. */
    @Test
    void probesOfASilentControllerBackOff() {
        Address silent = new Address("controller", 7101);
        Platform controller = world.machine("controller").boot();
        controller.network().bind(silent, controller.newLoop("sites"), (from, data, length) -> probes++);
        Platform agent = world.machine("agent").boot();
        Loop lane = agent.newLoop("lane");
        SiteClock clock = new SiteClock(agent, lane);
        DatagramPort port = agent.network().bind(new Address("agent", 7000), lane, (from, data, length) -> {});
        ControllerLink link = new ControllerLink(silent, clock, new DatagramPath(null, null, clock, null), null);
        link.echoes.onKey(
                ProbeKey.newBuilder().setId(1).build(),
                InetSocketAddress.createUnresolved(silent.host(), silent.port()));
        ShardRoute shard = new ShardRoute(0, clock.nowMs());
        shard.setReplicas(List.of(link));
        lane.every(10, MILLISECONDS, () -> shard.probe(port, clock.tick()));

        world.runFor(Duration.ofSeconds(5));
        assertThat(probes).isPositive();
        probes = 0;
        world.runFor(Duration.ofSeconds(1));

        OpenBug.breaks(
                "Agents probe a silent controller 33 times a second for as long as it is silent.",
                () -> assertThat(probes).isLessThanOrEqualTo((int) (1_000 / BatchedLink.HEARTBEAT_MS)));
    }
}
