package tv.tiercast.simulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteSet;

class WorldTest {
    private static final Address ADDRESS = Address.loopback(7000);

    private final World world = new World(1);
    private final Machine a = world.machine("a", new Identity(Identity.Role.AGENT, "a", SiteSet.ALL));
    private final Machine b = world.machine("b", new Identity(Identity.Role.CONTROLLER, "b", SiteSet.ALL));
    private final Peer caller = new Peer();
    private final Peer called = new Peer();

    @Test
    void aPartitionStallsFramesAndKeepsTheirOrder() {
        connect();
        SimNetwork.Partition block = world.network().blockOneWay(List.of(a), List.of(b));
        for (byte i = 0; i < 3; i++) {
            caller.link.send(new byte[] {i});
        }
        called.link.send(new byte[] {9});
        world.runFor(ofSeconds(1));
        assertThat(called.events).containsExactly("open a");
        assertThat(caller.events).containsExactly("open b", "9");

        block.heal();
        world.runFor(ofSeconds(1));
        assertThat(called.events).containsExactly("open a", "0", "1", "2");
    }

    @Test
    void aNewLinkOvertakesTheLastBytesOfOneThatWasClosedInAPartition() {
        connect();
        SimNetwork.Partition cut = world.network().partition(a, b);
        caller.link.send(new byte[] {1});
        caller.link.close();
        world.runFor(ofSeconds(10));
        cut.heal();
        world.runFor(ofMillis(60));

        Peer again = new Peer();
        Platform platform = a.program(Platform.class);
        platform.network().dial(ADDRESS, platform.newLoop("again"), again);
        world.runUntil("connected", ofSeconds(1), () -> again.link != null);
        again.link.send(new byte[] {2});
        world.runFor(ofSeconds(11));
        assertThat(called.events).containsExactly("open a", "open a", "2", "1", "close");
    }

    @Test
    void aKillClosesLinks() {
        connect();
        b.kill();
        world.runFor(ofMillis(1));
        assertThat(caller.events).containsExactly("open b", "close");
    }

    @Test
    void aPowerLossIsNoticedOnlyAfterTheReboot() {
        connect();
        b.powerLoss();
        caller.link.send(new byte[1]);
        world.runFor(ofSeconds(1));
        assertThat(caller.events).containsExactly("open b");

        b.restart();
        caller.link.send(new byte[1]);
        world.runFor(ofMillis(1));
        assertThat(caller.events).containsExactly("open b", "close");
    }

    @Test
    void aPausedNodeRunsAPeriodicTaskOnceOnWaking() {
        List<Long> runs = new ArrayList<>();
        a.boot().newLoop("main").every(10, MILLISECONDS, () -> runs.add(world.nowMs()));
        a.pause();
        world.runFor(ofSeconds(1));
        a.resume();
        world.runFor(ofMillis(5));
        assertThat(runs).containsExactly(1000L);
    }

    @Test
    void aThrowingTaskStopsTheNodeAndTheRun() {
        a.boot().newLoop("main").execute(() -> {
            throw new IllegalStateException("broken");
        });
        assertThatThrownBy(() -> world.runFor(ofSeconds(1)))
                .isInstanceOf(NodeFailedException.class)
                .hasMessageContaining("a stopped")
                .hasRootCauseMessage("broken");
        assertThat(a.isRunning()).isFalse();
    }

    @Test
    void theSeedDecidesWhichDatagramsArrive() {
        assertThat(arrivals(5)).isEqualTo(arrivals(5)).isNotEqualTo(arrivals(6));
        assertThat(arrivals(5).stream().distinct().count())
                .isLessThan(100)
                .isLessThan(arrivals(5).size());
    }

    private static List<Byte> arrivals(long seed) {
        World world = new World(seed);
        world.network().setDatagramFaults(new SimNetwork.DatagramFaults(0.2, 0.2, 0.2, ofMillis(50)));
        Platform platform = world.machine("m").boot();
        Loop loop = platform.newLoop("main");
        List<Byte> arrived = new ArrayList<>();
        DatagramPort port = platform.network().bind(ADDRESS, loop, (from, data, length) -> arrived.add(data[0]));
        for (byte i = 0; i < 100; i++) {
            port.send(ADDRESS.resolve(), new byte[] {i}, 1);
        }
        world.runFor(ofSeconds(1));
        return arrived;
    }

    private void connect() {
        b.start(platform -> platform.network().listen(ADDRESS, () -> platform.newLoop("main"), called));
        Platform platform = a.boot();
        platform.network().dial(ADDRESS, platform.newLoop("main"), caller);
        world.runUntil("connected", ofSeconds(1), () -> caller.link != null && called.link != null);
    }

    private static final class Peer implements LinkHandler {
        final List<String> events = new ArrayList<>();
        Link link;

        @Override
        public void onOpen(Link opened) {
            link = opened;
            events.add("open " + opened.peer().name());
        }

        @Override
        public void onFrame(Link from, byte[] frame) {
            events.add("" + frame[0]);
        }

        @Override
        public void onClose(Link gone) {
            events.add("close");
        }
    }
}
