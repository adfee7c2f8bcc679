package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

/** A standby has lost its forwarder, so only the controllers can tell whether the owner has gone too. */
class BlindStandbyTest {
    private static final String SCENARIO = """
            duration_s: 25
            sites: {count: 2, viewers: 5, spread: 0}
            """;
    private static final long FAULT_MS = 12_000;
    private static final long NEVER = Long.MAX_VALUE;

    private World world;
    private long takenOverMs = NEVER;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void itSoonGetsTheSiteOfAnOwnerThatDiedWithTheForwarder(long seed) {
        play(seed, forwarder -> {
            kill(forwarder);
            kill(machine("agent-0"));
        });

        assertThat(takenOverMs).isLessThan(1_300);
    }

    @Test
    void itLeavesTheSiteToAnOwnerThatOnlyPauses() {
        play(1, forwarder -> {
            kill(forwarder);
            machine("agent-0").pause();
            world.after(Duration.ofMillis(1_800), machine("agent-0")::resume);
        });

        assertThat(takenOverMs).isEqualTo(NEVER);
    }

    @Test
    void itLeavesTheSiteToAnOwnerWhoseLinksAreOnlyReset() {
        play(1, forwarder -> {
            kill(forwarder);
            world.machines().forEach(other -> world.network().resetLinks(machine("agent-0"), other));
        });

        assertThat(takenOverMs).isEqualTo(NEVER);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void itLeavesTheSiteToAnOwnerThatHasLongDoneWithoutOneController(int controller) {
        play(1, forwarder -> {
            Machine lost = machine("controller-" + controller);
            world.network().resetLinks(machine("agent-0"), lost);
            world.network().partition(machine("agent-0"), lost);
            world.after(Duration.ofSeconds(3), () -> kill(forwarder));
            world.after(Duration.ofSeconds(3), machine("agent-0")::pause);
            world.after(Duration.ofMillis(4_800), machine("agent-0")::resume);
            world.after(Duration.ofSeconds(6), world.network()::healAll);
        });

        assertThat(takenOverMs).isEqualTo(NEVER);
    }

    private void play(long seed, Consumer<Machine> faultsOfForwarder) {
        Simulation simulation = new Simulation(Plot.of(seed, SCENARIO), HistoryStore.inMemory());
        world = simulation.world();
        world.after(
                Duration.ofMillis(FAULT_MS - world.nowMs()), () -> faultsOfForwarder.accept(machine("forwarder-0")));
        world.network().tapFrames((from, to, frame) -> {
            if (from.name().startsWith("controller") && to.name().startsWith("agent") && grantsTakeover(frame)) {
                takenOverMs = Math.min(takenOverMs, world.nowMs() - FAULT_MS);
            }
            return frame;
        });
        assertThat(simulation.run().problems()).isEmpty();
    }

    private void kill(Machine machine) {
        machine.kill();
        world.after(Duration.ofSeconds(4), machine::restart);
    }

    private Machine machine(String name) {
        return world.machines().stream()
                .filter(machine -> machine.name().equals(name))
                .findAny()
                .orElseThrow();
    }

    private static boolean grantsTakeover(byte[] frame) {
        try {
            return ControllerFrame.parseFrom(frame).getMessagesList().stream()
                    .map(ToSite::getGrant)
                    .anyMatch(grant -> !grant.getOwner().getReplaced().isEmpty());
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }
}
