package tv.tiercast.cli.monitor;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.forwarder.ForwarderNode;
import tv.tiercast.forwarder.ForwarderSettings;
import tv.tiercast.forwarder.plane.ByteCounters;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Identity.Role;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

class CapacityReporterTest {
    private static final Address ADDRESS = Address.loopback(7600);
    private static final SiteSet SITES = SiteSet.parse("0");

    private final World world = new World(1);
    private final Machine forwarder = world.machine("forwarder", new Identity(Role.FORWARDER, "forwarder", SITES));

    @Test
    void aWithdrawalSucceedsAtAForwarderOfAnEarlierRelease() {
        List<byte[]> heard = new ArrayList<>();
        Platform platform = forwarder.boot();
        platform.network().listen(ADDRESS, () -> platform.newLoop("links"), new LinkHandler() {
            @Override
            public void onOpen(Link link) {
                byte[] beat = FromForwarder.newBuilder().setNowUs(1).build().toByteArray();
                link.loop().every(200, MILLISECONDS, () -> link.send(beat));
            }

            @Override
            public void onFrame(Link link, byte[] frame) {
                heard.add(frame);
            }

            @Override
            public void onClose(Link link) {}
        });
        CapacityReporter reporter = withdraw();
        world.runUntil("taken", ofSeconds(3), reporter.taken::isDone);

        assertThat(heard).isNotEmpty();
    }

    @Test
    void aWithdrawalWaitsForAForwarderThatSavesIt() {
        forwarder.start(platform -> new ForwarderNode(
                platform, new ForwarderSettings(ADDRESS, Path.of("data"), SITES, 1, 4_096), ByteCounters.FACTORY));
        world.runFor(ofSeconds(1));
        forwarder.disk().setSyncTime(ofSeconds(30));
        CapacityReporter reporter = withdraw();
        world.runFor(ofSeconds(1));
        assertThat(reporter.taken).isNotDone();
        world.runUntil("an answer", ofMinutes(5), () -> reporter.taken.isDone() || reporter.refusal.isDone());
    }

    private CapacityReporter withdraw() {
        Platform platform = world.machine("monitor", new Identity(Role.MONITOR, "monitor", SITES))
                .boot();
        return new CapacityReporter(
                platform,
                ADDRESS,
                0,
                LinkCapacity.newBuilder().setWithdraws(true).build());
    }
}
