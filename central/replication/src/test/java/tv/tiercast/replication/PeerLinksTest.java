package tv.tiercast.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.simulator.Machine;

class PeerLinksTest {
    private final ReplicationCluster cluster = ReplicationCluster.started(1, 3, 1);

    @Test
    void aGreetingThatAPowerLossSwallowedIsRepeatedOnceThePeerIsBack() {
        Machine victim = cluster.machine(2);
        AtomicBoolean swallowing = new AtomicBoolean(true);
        cluster.world.network().tapFrames((from, to, frame) -> swallowing.get() && to.equals(victim) ? null : frame);
        victim.restart();
        cluster.run(300);
        victim.powerLoss();
        swallowing.set(false);
        victim.restart();
        cluster.run(700);
        assertThat(cluster.node(2).cluster.status().reachable()).containsExactly(0, 1, 2);
    }

    @Test
    void theSilentLinksOfAPeerWithASteadyPulseAreReplacedSoon() {
        cluster.awaitSettled(0);
        cluster.world
                .network()
                .tapFrames((from, to, frame) ->
                        from.equals(cluster.machine(2)) && to.equals(cluster.machine(1)) && frame.length > 0
                                ? null
                                : frame);

        assertThat(cluster.world.run(
                        Duration.ofSeconds(3), () -> !cluster.node(2).cluster.isInTouchWith(1)))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 100, 300, 600, 1_000, 2_000})
    void anElectionOutlastsALongRoundTrip(int pausedMs) {
        cluster.loaded = false;
        for (int id = 0; id < 3; id++) {
            cluster.world
                    .network()
                    .setRoundTrip(cluster.machine(id), cluster.machine((id + 1) % 3), Duration.ofMillis(380));
        }
        cluster.run(5_000);
        cluster.machine(0).pause();
        cluster.run(pausedMs);
        cluster.machine(0).resume();
        cluster.run(5_000);
        long term = cluster.node(1).chains.get(0).replica.term();
        cluster.run(5_000);
        assertThat(cluster.node(1).chains.get(0).replica.term()).isEqualTo(term);
        assertThat(cluster.node(1).cluster.status().serves(1, 0)).isTrue();
    }

    @Test
    void aFollowerIsSentALongLogInFramesThatALinkCanCarry() {
        cluster.loaded = false;
        AtomicInteger largest = new AtomicInteger();
        AtomicBoolean deaf = new AtomicBoolean(true);
        int bytes = 1 << 20;
        cluster.world.network().tapFrames((from, to, frame) -> {
            largest.accumulateAndGet(frame.length, Math::max);
            return deaf.get() && frame.length >= bytes && to.equals(cluster.machine(2)) ? null : frame;
        });
        for (int version : List.of(1, 2, 3, 4)) {
            byte[] unlikeTheLast = new byte[bytes + version];
            new Random(version).nextBytes(unlikeTheLast);
            cluster.await(cluster.node(0).cluster.updateSettings(version, ByteString.copyFrom(unlikeTheLast)));
        }
        deaf.set(false);
        cluster.run(5_000);
        assertThat(cluster.node(2).cluster.status().directory().lastIndex())
                .isEqualTo(cluster.node(0).cluster.status().directory().lastIndex());
        assertThat(largest.get()).isBetween(bytes, 2 * bytes);
    }
}
