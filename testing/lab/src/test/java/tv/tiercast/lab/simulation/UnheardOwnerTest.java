package tv.tiercast.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimNetwork;
import tv.tiercast.simulator.World;

/** The controllers stop hearing a site's owner. */
class UnheardOwnerTest {
    private static final String SCENARIO = """
            duration_s: 25
            sites: {count: 2, viewers: 5, spread: 0}
            """;
    private static final long UNHEARD_FROM_MS = 12_000;

    private Machine leader;
    private SimNetwork.Partition mute;
    private long takenOverMs = Long.MAX_VALUE;

    @Test
    void itHearsNoAnswerEitherAndSoIsSoonReplaced() {
        play(false, Long.MAX_VALUE);

        assertThat(takenOverMs).isBetween(400L, 700L);
    }

    /** Without the forwarder the standby hears no complaint, and only the controllers can judge. Their leader is paused. */
    @ParameterizedTest
    @ValueSource(longs = {3_000, 4_980})
    void theNewLeaderDoesNotStartTheWaitAgain(long pauseAfterMs) {
        play(true, pauseAfterMs);

        assertThat(takenOverMs).isBetween(2_500L, 5_500L);
    }

    private void play(boolean losesForwarder, long pauseAfterMs) {
        Simulation simulation = new Simulation(Plot.of(1, SCENARIO), HistoryStore.inMemory());
        World world = simulation.world();
        world.network().tapFrames((from, to, frame) -> {
            long sinceMs = world.nowMs() - UNHEARD_FROM_MS;
            if (from.name().startsWith("controller") && to.name().startsWith("agent")) {
                watch(from, frame, sinceMs);
            } else if (leader != null && sinceMs >= pauseAfterMs && from.name().startsWith("forwarder")) {
                leader.pause();
                leader = null;
            }
            // A link loses no frame and stays open, so the forwarder's are held up and not dropped.
            if (losesForwarder && sinceMs >= 0 && mute == null && from.name().equals("forwarder-0")) {
                mute = world.network().blockOneWay(List.of(from), world.machines());
            } else if (mute != null && takenOverMs != Long.MAX_VALUE) {
                mute.heal();
            }
            return sinceMs >= 0 && from.name().equals("agent-0") && to.name().startsWith("controller") ? null : frame;
        });
        assertThat(simulation.run().problems()).isEmpty();
    }

    private void watch(Machine controller, byte[] bytes, long sinceMs) {
        ControllerFrame frame;
        try {
            frame = ControllerFrame.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
        if (sinceMs < 0
                && frame.getPresence().getShardsList().stream()
                        .anyMatch(shard -> shard.getShard() == 0
                                && shard.hasLeader()
                                && shard.getLeader() == frame.getPresence().getController())) {
            leader = controller;
        }
        if (frame.getMessagesList().stream()
                .anyMatch(message -> message.getGrant().getOwner().getEpoch() == 2)) {
            takenOverMs = Math.min(takenOverMs, sinceMs);
        }
    }
}
