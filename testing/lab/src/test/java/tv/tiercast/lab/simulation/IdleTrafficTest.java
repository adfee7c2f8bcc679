package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

/** What two sites with standbys cost the controllers, in frames by either way. A fleet has thousands. */
class IdleTrafficTest {
    private static final String IDLE = """
            duration_s: 30
            round_trip_ms: 10
            sites: {count: 2, viewers: 5, spread: 0}
            zaps_per_hour: 0
            turnover_per_hour: 0
            """;
    private static final long TROUBLE_MS = 14_000;
    private static final long COUNTED_FROM_MS = 18_000;
    private static final long COUNTED_S = 10;
    private static final int SITES = 2;

    /** An owner asks about five times a second, and its standby once. */
    private static final double RESTING_FRAMES = 10;
    /** A standby that has cause for doubt asks as often as its owner. */
    private static final double CALM_FRAMES = 14.5;

    private final Multiset<String> frames = HashMultiset.create();
    private final Set<String> pairs = new HashSet<>();
    private final Set<String> appendedTo = new HashSet<>();
    private World world;

    @Test
    void anIdleSiteSendsAndGetsFewFrames() {
        play(IDLE, controller -> {});

        assertThat(eachSecond("to")).isBetween(6.0, RESTING_FRAMES);
        assertThat(eachSecond("from")).isBetween(6.0, RESTING_FRAMES);
    }

    @Test
    void silentControllersGetFewer() {
        play(IDLE + "events: [{at_s: 12, do: pause, node: all-controllers, for_s: 16}]", controller -> {});

        assertThat(eachSecond("to")).isBetween(1.0, CALM_FRAMES * 2 / 3);
    }

    @ParameterizedTest
    @ValueSource(longs = {150, 400, 900})
    void slowOnesGetNoMore(long roundTripMs) {
        play(IDLE, controller -> slowPathsOf(controller, roundTripMs));

        assertThat(eachSecond("to")).isLessThanOrEqualTo(CALM_FRAMES);
    }

    @Test
    void norDoThoseWhoseDelayVaries() {
        play(IDLE, controller -> controller.setSendDelay(Duration.ZERO, Duration.ofMillis(60)));

        assertThat(eachSecond("to")).isLessThanOrEqualTo(CALM_FRAMES);
    }

    @Test
    void anAgentSpeaksOnlyToItsShardsReplicas() {
        play(IDLE + "controllers: 5", controller -> {});

        assertThat(pairs).hasSize(2 * SITES * 3);
    }

    @Test
    void requestsGoRoundALeaderWhosePathToTheSitesIsSlow() {
        play(IDLE + "events: [{at_s: 20, do: tune, share: 1, over_s: 4}]", controller -> {
            if (controller.name().equals("controller-0")) {
                slowPathsOf(controller, 400);
            }
        });

        assertThat(appendedTo).isNotEmpty().doesNotContain("controller-0");
    }

    private void slowPathsOf(Machine controller, long roundTripMs) {
        world.machines().stream()
                .filter(IdleTrafficTest::isAgent)
                .forEach(agent -> world.network().setRoundTrip(controller, agent, Duration.ofMillis(roundTripMs)));
    }

    private double eachSecond(String direction) {
        return (double) frames.count(direction) / COUNTED_S / SITES;
    }

    private void play(String scenario, Consumer<Machine> trouble) {
        Simulation simulation = new Simulation(Plot.of(1, scenario), HistoryStore.inMemory());
        world = simulation.world();
        Set<Machine> troubled = new HashSet<>();
        world.network().tapFrames((from, to, frame) -> {
            if (isController(from) && world.nowMs() >= TROUBLE_MS && troubled.add(from)) {
                trouble.accept(from);
            }
            long sinceMs = world.nowMs() - COUNTED_FROM_MS;
            if (sinceMs >= 0 && sinceMs < COUNTED_S * 1_000) {
                count(from, to, frame);
            }
            return frame;
        });
        assertThat(simulation.run().problems()).isEmpty();
    }

    private void count(Machine from, Machine to, byte[] frame) {
        if (isController(from) && isAgent(to)) {
            frames.add("from");
        } else if (isAgent(from) && isController(to)) {
            frames.add("to");
            pairs.add(from.name() + " " + to.name());
            if (parse(frame).getMessagesList().stream().anyMatch(FromSite::hasAppend)) {
                appendedTo.add(to.name());
            }
        }
    }

    private static AgentFrame parse(byte[] frame) {
        try {
            return AgentFrame.parseFrom(frame);
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    private static boolean isController(Machine machine) {
        return machine.name().startsWith("controller");
    }

    private static boolean isAgent(Machine machine) {
        return machine.name().matches("(agent|standby).*");
    }
}
