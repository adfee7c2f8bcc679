package tv.tiercast.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.simulator.Machine;

/** Controllers that are slow but never silent. Times are simulated. */
class SlowControllerTest {
    private static final Duration TASK = Duration.ofNanos(40_000);

    @Test
    void aLeaderWhoseDelayCreepsUpLosesItsShardsUntilItRecovers() {
        ReplicationCluster cluster = ReplicationCluster.started(1, 3, 6);
        cluster.awaitSettled(0);
        List<Long> terms = terms(cluster);

        for (int delayMs = 5; delayMs <= 200; delayMs += 5) {
            delay(cluster, delayMs);
            cluster.run(250);
            if (delayMs >= 35) {
                assertThat(leads(cluster, 0)).as("at %d ms", delayMs).isZero();
            }
        }
        cluster.run(10_000);

        assertThat(terms(cluster))
                .as("each of its shards moved once, and no other")
                .isEqualTo(IntStream.range(0, 6)
                        .mapToObj(shard -> terms.get(shard) + (shard % 3 == 0 ? 1 : 0))
                        .toList());
        delay(cluster, 0);
        cluster.awaitSettled(0);
    }

    @Test
    void aQueueThatComesAndGoesMovesNoShardInABurstButDoesIfItLasts() {
        ReplicationCluster cluster = ReplicationCluster.started(6, 3, 3);
        cluster.awaitSettled(0);
        List<Long> terms = terms(cluster);

        queueAtFirstController(cluster, 10_000);
        assertThat(terms(cluster)).isEqualTo(terms);
        queueAtFirstController(cluster, 5_000);
        assertThat(leads(cluster, 0)).isZero();
    }

    @Test
    void aSteadyQueueJustAfterAPeersFailureMovesNoShardUnlessItLasts() {
        ReplicationCluster cluster = ReplicationCluster.started(6, 3, 1);
        cluster.awaitSettled(0);
        List<Long> terms = terms(cluster);
        cluster.machine(1).pause();
        cluster.run(1_000);
        cluster.machine(1).resume();

        delay(cluster, 40);
        cluster.run(8_000);
        assertThat(terms(cluster)).isEqualTo(terms);
        cluster.run(8_000);
        assertThat(leads(cluster, 0)).isZero();
    }

    @Test
    void aLeaderThatIsSlowWheneverItLeadsIsTriedLessAndLessOften() {
        ReplicationCluster cluster = ReplicationCluster.started(2, 3, 1);
        cluster.awaitSettled(0);
        long term = terms(cluster).get(0);

        for (int ms = 0; ms < 100_000; ms += 100) {
            delay(cluster, leads(cluster, 0) > 0 ? 15 : 0);
            cluster.run(100);
        }

        assertThat(terms(cluster).get(0) - term).isBetween(3L, 11L);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 0", "8, 14, 20", "20, 20, 8", "20, 20, 20"})
    void distanceAloneMovesNothingAndKeepsNoShardFromReturning(int zeroOneMs, int zeroTwoMs, int oneTwoMs) {
        ReplicationCluster cluster = ReplicationCluster.started(3, 3, 3);
        int[] roundTripsMs = {zeroOneMs, oneTwoMs, zeroTwoMs};
        for (int id = 0; id < 3; id++) {
            cluster.world
                    .network()
                    .setRoundTrip(
                            cluster.machine(id), cluster.machine((id + 1) % 3), Duration.ofMillis(roundTripsMs[id]));
            cluster.machine(id).setSendDelay(Duration.ZERO, Duration.ofMillis(1));
            cluster.machine(id).setTaskTime(TASK.multipliedBy(4));
        }
        cluster.awaitSettled(0);
        List<Long> terms = terms(cluster);

        cluster.run(30_000);

        assertThat(terms(cluster)).isEqualTo(terms);
        assertThat(cluster.node(0).directory.version()).isEqualTo(1);
        cluster.machine(0).restart();
        cluster.run(500);
        cluster.awaitSettled(1);
    }

    @Test
    void aStormThatFallsUnevenlyMovesNoShard() {
        ReplicationCluster cluster = ReplicationCluster.started(4, 3, 6);
        cluster.machines.forEach(machine -> machine.setTaskTime(TASK.dividedBy(2)));
        cluster.run(8_000);
        List<Long> terms = terms(cluster);

        cluster.machines.forEach(machine -> machine.setTaskTime(TASK));
        cluster.machine(1).setTaskTime(TASK.multipliedBy(2));
        cluster.run(45_000);
        assertThat(terms(cluster)).isEqualTo(terms);
    }

    /** As when the collector falls behind: each controller stands still about once a second, for longer and longer. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void stallsThatGrowWithTheLoadMoveNoShard(long seed) {
        ReplicationCluster cluster = ReplicationCluster.started(seed, 3, 6);
        cluster.awaitSettled(0);
        List<Long> terms = terms(cluster);
        SplittableRandom random = new SplittableRandom(seed);
        for (long longestMs = 40; longestMs < 1_900; longestMs += longestMs / 5) {
            for (Machine machine : cluster.machines) {
                machine.pause();
                cluster.run(random.nextLong(2 * longestMs / 3, longestMs));
                machine.resume();
                cluster.run(random.nextLong(50, 400));
            }
        }
        cluster.awaitProgress();
        assertThat(terms(cluster)).isEqualTo(terms);

        cluster.takeLongestGapMs();
        cluster.machine(0).powerLoss();
        cluster.run(250);
        assertThat(cluster.node(1).chains.get(0).replica.served())
                .as("sites hear of the doubt")
                .isFalse();
        cluster.run(3_000);
        assertThat(cluster.takeLongestGapMs()).as("what the patience costs").isLessThanOrEqualTo(2_025);
    }

    /** They run for too short a time to miss twenty pulses. */
    @Test
    void followersThatSeldomRunReplaceALeaderThatNeverDoes() {
        ReplicationCluster cluster = ReplicationCluster.started(5, 3, 1);
        cluster.awaitSettled(0);
        long term = terms(cluster).get(0);

        for (int spell = 0; spell < 10; spell++) {
            cluster.machines.forEach(Machine::pause);
            cluster.run(200);
            cluster.others(0).forEach(Machine::resume);
            cluster.run(4);
        }

        assertThat(cluster.node(1).chains.get(0).replica.term()).isGreaterThan(term);
    }

    private static void queueAtFirstController(ReplicationCluster cluster, int forMs) {
        for (int ms = 0; ms < forMs; ms += 130) {
            delay(cluster, ms / 130 % 2 == 0 ? 15 : 45);
            cluster.run(130);
        }
    }

    private static void delay(ReplicationCluster cluster, int ms) {
        cluster.machine(0).setSendDelay(Duration.ofMillis(ms), Duration.ZERO);
    }

    private static long leads(ReplicationCluster cluster, int id) {
        return IntStream.range(0, cluster.shards)
                .filter(shard -> cluster.leader(shard) == id)
                .count();
    }

    private static List<Long> terms(ReplicationCluster cluster) {
        return cluster.node(1).cluster.status().shards().stream()
                .map(ClusterStatus.Shard::term)
                .toList();
    }
}
