package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

/**
 * A queue grows in front of every controller, and they lose each other, so that nothing is served. It drains only if the sites then
 * send less than a working fleet does.
 */
class SwampedControllersTest {
    private static final String FLEET = """
            duration_s: 40
            round_trip_ms: 10
            controllers: 5
            sites: {count: 2, viewers: 20, spread: 0}
            zaps_per_hour: 600
            """;

    private static final long SWAMPED_FROM_MS = 15_000;
    private static final long SWAMPED_UNTIL_MS = 32_000;
    private static final long COUNTED_MS = 8_000;

    /** What these sites send and get in so long while all is well, if their standbys do not rest. */
    private static final int WORKING_PACKETS = 600;

    private final Multiset<String> packets = HashMultiset.create();
    private final Set<String> pairs = new HashSet<>();
    private World world;

    @ParameterizedTest
    @ValueSource(longs = {10, 800, 2_000, 4_000})
    void sitesSendLessThanWorkingOnesAndKeepTheirLinks(long queueMs) {
        Simulation simulation = new Simulation(Plot.of(1, FLEET), HistoryStore.inMemory());
        world = simulation.world();
        world.network().tapDatagrams((from, to, bytes) -> count(from, to, 1, bytes));
        // A segment draws an acknowledgement.
        world.network().tapLinks((from, to, frame) -> count(from, to, 2, noteLinks(from, to, frame)));
        for (int step = 1; step <= 10; step++) {
            long roundTripMs = queueMs * step / 10;
            world.after(Duration.ofMillis(SWAMPED_FROM_MS + 300L * step), () -> setRoundTrips(roundTripMs));
        }
        world.after(Duration.ofMillis(SWAMPED_FROM_MS + 1_000), () -> {
            List<Machine> controllers = named("controller.*");
            controllers.forEach(one -> world.network().blockOneWay(List.of(one), controllers));
        });
        world.after(Duration.ofMillis(SWAMPED_UNTIL_MS), () -> {
            setRoundTrips(10);
            world.network().healAll();
        });

        assertThat(simulation.run().problems()).isEmpty();

        assertThat(packets.count("swamped")).isLessThan(WORKING_PACKETS);
        assertThat(packets.count("new links")).isZero();
        assertThat(pairs).as("each agent, with its shard's replicas").hasSize(4 * 3);
    }

    /** As when a site falls back on a slower uplink, whose NAT knows none of its connections. */
    @Test
    void aLongerPathIsNoExcuseForADeadLink() {
        Simulation simulation = new Simulation(Plot.of(1, FLEET), HistoryStore.inMemory());
        world = simulation.world();
        Map<Set<Machine>, Long> replacedMs = new HashMap<>();
        world.after(Duration.ofMillis(SWAMPED_FROM_MS), () -> {
            setRoundTrips(310);
            world.network().tapLinks((from, to, frame) -> {
                if (isBetween(to, from) && parse(frame).hasTopology()) {
                    replacedMs.putIfAbsent(Set.of(from, to), world.nowMs() - SWAMPED_FROM_MS);
                }
                boolean dead =
                        (isBetween(from, to) || isBetween(to, from)) && !replacedMs.containsKey(Set.of(from, to));
                return dead ? null : frame;
            });
        });

        assertThat(simulation.run().problems()).isEmpty();

        assertThat(replacedMs.values())
                .as("by the agents, since no controller's close would reach them")
                .filteredOn(ms -> ms < SiteProtocol.DEAD_LINK_MS)
                .hasSizeGreaterThanOrEqualTo(4 * 3);
    }

    private byte[] count(Machine from, Machine to, int weight, byte[] bytes) {
        if (isBetween(from, to) || isBetween(to, from)) {
            packets.add("swamped", endsWithin(SWAMPED_UNTIL_MS, COUNTED_MS) ? weight : 0);
        }
        return bytes;
    }

    private byte[] noteLinks(Machine from, Machine to, byte[] frame) {
        if (isBetween(to, from) && endsWithin(SWAMPED_UNTIL_MS, SWAMPED_UNTIL_MS - SWAMPED_FROM_MS)) {
            pairs.add(from.name() + " " + to.name());
            packets.add("new links", parse(frame).hasDatagramKeys() ? 1 : 0);
        }
        return frame;
    }

    private static ControllerFrame parse(byte[] frame) {
        try {
            return ControllerFrame.parseFrom(frame);
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    private boolean endsWithin(long endMs, long spanMs) {
        return world.nowMs() < endMs && world.nowMs() >= endMs - spanMs;
    }

    private void setRoundTrips(long ms) {
        for (Machine controller : named("controller.*")) {
            named("agent.*").forEach(agent -> world.network().setRoundTrip(controller, agent, Duration.ofMillis(ms)));
        }
    }

    private List<Machine> named(String pattern) {
        return world.machines().stream()
                .filter(machine -> machine.name().matches(pattern))
                .toList();
    }

    private static boolean isBetween(Machine agent, Machine controller) {
        return agent.name().startsWith("agent") && controller.name().startsWith("controller");
    }
}
