package tv.tiercast.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A replica that is still building its state. Times here are simulated. */
class LoadingTest {
    /** About two seconds. */
    private static final int LONG_RESTORE = 100_000;

    @Test
    void itMakesAMajorityButServesNothing() {
        ReplicationCluster cluster = withOneLoading(2);
        cluster.takeLongestGapMs();

        cluster.machine(0).pause();
        cluster.run(500);

        assertThat(cluster.takeLongestGapMs()).isLessThanOrEqualTo(50);
        assertThat(chain(cluster, 2).restoring).isTrue();
        assertThat(chain(cluster, 2).replica.served()).isFalse();
        assertThat(cluster.node(2).hasLoaded).isFalse();
        cluster.machine(0).resume();
        cluster.awaitSettled(0);
        assertThat(cluster.node(2).hasLoaded).isTrue();
    }

    @Test
    void withTheLongestLogItWinsAndHandsTheShardOn() {
        ReplicationCluster cluster = withOneLoading(2);
        long term = chain(cluster, 1).replica.term();
        cluster.world.network().blockOneWay(List.of(cluster.machine(0)), List.of(cluster.machine(1)));
        cluster.run(15);
        cluster.takeLongestGapMs();

        cluster.machine(0).kill();
        cluster.run(300);

        assertThat(chain(cluster, 2).restoring).isTrue();
        assertThat(cluster.leader(0)).isEqualTo(1);
        assertThat(chain(cluster, 1).replica.term()).isEqualTo(term + 2);
        assertThat(cluster.takeLongestGapMs()).isLessThanOrEqualTo(25);
    }

    @Test
    void onceLoadedItStillHandsAShardToAWarmReplica() {
        ReplicationCluster cluster = withOneFresh(2);
        cluster.world.network().blockOneWay(List.of(cluster.machine(0)), List.of(cluster.machine(1)));
        cluster.run(15);

        cluster.machine(0).kill();
        cluster.run(100);

        assertThat(cluster.leader(0)).isEqualTo(1);
    }

    @Test
    void amongReplicasThatAreWarmingUpTheOlderWinsATieAndKeepsTheShard() {
        ReplicationCluster cluster = withOneFresh(1);
        chain(cluster, 2).warmingUp = true;
        cluster.loaded = false;
        cluster.run(100);
        long term = chain(cluster, 2).replica.term();

        cluster.machine(0).kill();
        cluster.run(6_000);

        assertThat(cluster.leader(0)).isEqualTo(2);
        assertThat(chain(cluster, 2).replica.term()).isEqualTo(term + 1);
    }

    @Test
    void withAnOldDiskItStillHelpsElectNoShorterLog() {
        ReplicationCluster cluster = ReplicationCluster.started(0, 3, 1);
        cluster.awaitSettled(0);
        var old = cluster.machine(2).disk().copy();
        cluster.world.network().partition(cluster.machine(0), cluster.machine(1));
        cluster.run(300);
        cluster.restoreSteps = () -> LONG_RESTORE;
        cluster.machine(2).kill();
        cluster.machine(2).disk().restore(old);
        cluster.machine(0).pause();
        int committed = cluster.entries();

        cluster.machine(2).restart();
        cluster.run(3_000);

        assertThat(cluster.entries()).isEqualTo(committed);
        cluster.world.network().healAll();
        cluster.machine(0).resume();
        cluster.awaitSettled(0);
    }

    @Test
    void whenAllAreLoadingTheWinnerKeepsTheShard() {
        ReplicationCluster cluster = withOneLoading(2);
        long term = chain(cluster, 0).replica.term();
        IntStream.range(0, 3).forEach(id -> cluster.machine(id).kill());
        IntStream.range(0, 3).forEach(id -> cluster.machine(id).restart());

        cluster.awaitProgress();

        assertThat(chain(cluster, 0).replica.term()).isEqualTo(term + 1);
    }

    private static ReplicationCluster withOneLoading(int id) {
        ReplicationCluster cluster = ReplicationCluster.started(0, 3, 1);
        cluster.awaitSettled(0);
        cluster.run(5_000); // for a snapshot
        cluster.restoreSteps = () -> LONG_RESTORE;
        cluster.machine(id).kill();
        cluster.machine(id).restart();
        cluster.world.runFor(Duration.ofMillis(400));
        return cluster;
    }

    private static ReplicationCluster withOneFresh(int id) {
        ReplicationCluster cluster = ReplicationCluster.started(0, 3, 1);
        cluster.run(20_000);
        cluster.machine(id).kill();
        cluster.machine(id).restart();
        cluster.run(1_000);
        chain(cluster, id).warmingUp = true;
        return cluster;
    }

    private static Chain chain(ReplicationCluster cluster, int id) {
        return cluster.node(id).chains.get(0);
    }
}
