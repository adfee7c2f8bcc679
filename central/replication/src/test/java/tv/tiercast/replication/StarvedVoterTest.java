package tv.tiercast.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader is lost, and the majority that is left needs a controller that is alive but very slow. Times are simulated. */
class StarvedVoterTest {
    @ParameterizedTest
    @CsvSource({"0, 1", "1, 2", "2, 1", "3, 2"})
    void aVoterWhoseShardsWaitSecondsForACoreElectsTheOtherInOneTerm(long seed, int starved) {
        ReplicationCluster cluster = settled(seed);
        cluster.machine(starved).starveLoops("shards", Duration.ofMillis(1_500));
        cluster.loaded = false;
        cluster.run(5_000);
        cluster.loaded = true;

        assertThat(termsAfterLosingTheLeader(cluster)).isEqualTo(1);
        assertThat(cluster.takeLongestGapMs()).as("five of its waits").isLessThan(7_500);
        assertThat(cluster.leader(0)).isNotEqualTo(starved);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 2"})
    void anElectionEndsThoughAVotersMessagesTakeSeconds(long seed, int slow) {
        ReplicationCluster cluster = settled(seed);
        cluster.machine(slow).setSendDelay(Duration.ofMillis(1_500), Duration.ZERO);

        assertThat(termsAfterLosingTheLeader(cluster)).isLessThanOrEqualTo(3);
        assertThat(cluster.takeLongestGapMs()).isLessThan(7_500);
    }

    @Test
    void aShardIsNotHandedToAnHeirThatIsQuickOnlyNowAndThen() {
        ReplicationCluster cluster = settled(6);
        cluster.machine(1).starveLoops("shards", Duration.ofMillis(200));
        cluster.world.network().partition(cluster.machine(0), cluster.machine(1));
        cluster.run(200);

        assertThat(termsAfterLosingTheLeader(cluster)).isEqualTo(1);
    }

    /** The slow election leaves reports of its own term on the way to the old leader, which has the longest log. */
    @ParameterizedTest
    @CsvSource({"0", "1", "2", "3"})
    void aPausedLeaderThatWakesAfterASlowElectionDoesNotStand(long seed) {
        ReplicationCluster cluster = settled(seed);
        cluster.machine(2).starveLoops("shards", Duration.ofMillis(500));
        cluster.world.network().blockOneWay(List.of(cluster.machine(0)), cluster.others(0));
        cluster.run(20);
        cluster.machine(0).pause();
        cluster.run(1_500);
        Replica survivor = cluster.node(1).chains.get(0).replica;
        long term = survivor.term();
        assertThat(survivor.leader()).isEqualTo(1);

        cluster.world.network().healAll();
        cluster.machine(0).resume();
        cluster.run(1_000);

        assertThat(survivor.term()).isEqualTo(term);
    }

    private static ReplicationCluster settled(long seed) {
        ReplicationCluster cluster = ReplicationCluster.started(seed, 3, 1);
        cluster.awaitSettled(0);
        return cluster;
    }

    private static long termsAfterLosingTheLeader(ReplicationCluster cluster) {
        Replica survivor = cluster.node(2).chains.get(0).replica;
        long term = survivor.term();
        cluster.machine(0).powerLoss();
        cluster.takeLongestGapMs();
        cluster.run(30_000);
        return survivor.term() - term;
    }
}
