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

        cluster.watchLeadersClosely();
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
    void aCalmShardLeavesLessLogToLoadThanABusyOne() {
        ReplicationCluster cluster = ReplicationCluster.started(0, 1, 1);
        entriesUntilASnapshot(cluster, 0);
        entriesUntilASnapshot(cluster, 50);

        int busy = entriesUntilASnapshot(cluster, 50);

        assertThat(entriesUntilASnapshot(cluster, 500)).isLessThan(2 * busy / 3);
    }

    private static int entriesUntilASnapshot(ReplicationCluster cluster, long pauseMs) {
        int entries = cluster.entries();
        for (int before = chain(cluster, 0).snapshots; chain(cluster, 0).snapshots == before; cluster.run(pauseMs)) {
            cluster.loaded = true;
            cluster.run(5);
            cluster.loaded = false;
        }
        return cluster.entries() - entries;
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
    void amongEqualLogsItLetsAnotherWin() {
        ReplicationCluster cluster = withOneLoading(1);
        cluster.loaded = false;
        cluster.run(100);
        long term = chain(cluster, 2).replica.term();

        cluster.watchLeadersClosely();
        cluster.machine(0).pause();
        cluster.run(50);

        assertThat(chain(cluster, 1).restoring).isTrue();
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

    @Test
    void itPutsOffLoadingWhileCommitsWaitForItButNotForEver() {
        ReplicationCluster cluster = ReplicationCluster.started(0, 3, 12);
        cluster.awaitSettled(0);
        cluster.run(5_000);
        cluster.restoreSteps = () -> LONG_RESTORE / 2;
        cluster.machine(2).kill();
        cluster.machine(2).restart();
        cluster.run(400);

        cluster.machine(0).pause();
        cluster.run(4_000);
        assertThat(cluster.node(2).chains.values()).allMatch(chain -> chain.restoring);
        cluster.awaitProgress();

        cluster.run(5_000);
        assertThat(cluster.node(2).hasLoaded).isTrue();
    }

    @Test
    void ofTwoColdReplicasTheOneThatHasRunLongerWins() {
        ReplicationCluster cluster = ReplicationCluster.started(0, 3, 1);
        cluster.awaitSettled(0);
        cluster.machine(2).restart();
        cluster.run(14_000);
        cluster.machine(1).restart();
        cluster.run(3_000);
        cluster.loaded = false;
        cluster.run(100);
        assertThat(chain(cluster, 1).replica.served()).isTrue();

        cluster.machine(0).kill();
        cluster.run(300);

        assertThat(cluster.leader(0)).isEqualTo(2);
    }

    @Test
    void onceLoadedItLeavesLeadingToTheOthersUntilItIsWarm() {
        ReplicationCluster cluster = withOneLoading(0);
        cluster.run(10_000);
        assertThat(chain(cluster, 0).replica.served()).isTrue();
        assertThat(cluster.leader(0)).isEqualTo(1);

        cluster.loaded = false;
        cluster.run(100);
        cluster.machine(1).pause();
        cluster.run(500);
        assertThat(cluster.leader(0)).isEqualTo(2);

        cluster.run(11_000);
        assertThat(cluster.leader(0)).isZero();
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

    private static Chain chain(ReplicationCluster cluster, int id) {
        return cluster.node(id).chains.get(0);
    }
}
