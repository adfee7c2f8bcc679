package tv.tiercast.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.replication.ClusterStatus.LostCopies;
import tv.tiercast.simulator.Machine;

/** Shards that have lost two of their three copies. */
class LostCopiesTest {
    @Test
    void twoEmptyDisksAreNamedAndElectTheThirdOnlyWhenTold() {
        ReplicationCluster cluster = ReplicationCluster.started(1, 3, 3);
        cluster.awaitSettled(0);
        assertThat(cluster.node(0).cluster.recover(1)).isFalse();
        quieten(cluster);
        int entries = cluster.entries();
        loseDisks(cluster, 1, 2);
        cluster.loaded = true;
        cluster.run(20_000);

        assertThat(cluster.entries()).isEqualTo(entries);
        for (int id = 0; id < 3; id++) {
            assertThat(cluster.node(id).cluster.status().lostCopies())
                    .containsOnlyKeys(Cluster.NO_SHARD, 0, 1, 2)
                    .allSatisfy((shard, lost) -> assertThat(lost).isEqualTo(new LostCopies(List.of(1, 2), List.of(0))));
        }
        assertThat(cluster.node(2).cluster.recover(1)).isTrue();
        cluster.awaitSettled(0);
        assertThat(cluster.node(0).cluster.status().lostCopies()).isEmpty();
    }

    @Test
    void aRecoverysMarkIsOnDiskBeforeAnyVoteAndReachesAControllerThatWasDown() {
        ReplicationCluster cluster = ReplicationCluster.started(3, 4, 1);
        quieten(cluster);
        cluster.machine(3).kill();
        loseDisks(cluster, 1, 2);
        cluster.node(0).cluster.recover(7);
        cluster.world.runUntil("an election", Duration.ofSeconds(5), () -> cluster.leader(0) != Replica.NOBODY);
        cluster.others(3).forEach(Machine::powerLoss);
        List.of(1, 3).forEach(cluster::start);
        cluster.run(1_000);
        assertThat(cluster.node(3).cluster.recoveryMark()).isEqualTo(7);
    }

    @Test
    void settingsThatWereWaitingForAQuorumAreNotCommittedByARecovery() {
        ReplicationCluster cluster = ReplicationCluster.started(1, 3, 1);
        quieten(cluster);
        loseDisks(cluster, 1, 2);
        var offered = cluster.node(1).cluster.updateSettings(1, ByteString.copyFromUtf8("offered"));
        var queued = cluster.node(1).cluster.updateSettings(1, ByteString.copyFromUtf8("queued"));
        cluster.run(100);
        cluster.node(0).cluster.recover(1);
        cluster.run(2_000);
        assertThat(offered).isCompletedExceptionally();
        assertThat(queued).isCompletedWithValue(false);
        assertThat(cluster.await(cluster.node(1).cluster.updateSettings(1, ByteString.EMPTY)))
                .isTrue();
    }

    @Test
    void oneEmptyDiskWaitsForTheThirdUntilThatIsGoneAndTheLossIsAccepted() {
        ReplicationCluster cluster = ReplicationCluster.started(2, 3, 1);
        quieten(cluster);
        cluster.machine(2).kill();
        loseDisks(cluster, 1);
        assertThat(cluster.node(0).cluster.status().awaited(0)).containsExactly(2);
        assertThat(cluster.node(0).cluster.recover(1)).isFalse();

        var gone = cluster.node(0).cluster.declareGone(2);
        cluster.run(2_000);
        assertThat(cluster.node(0).cluster.status().lostCopies().get(0))
                .isEqualTo(new LostCopies(List.of(1), List.of(0)));
        assertThat(cluster.node(0).cluster.recover(1)).isTrue();
        cluster.loaded = true;
        cluster.awaitProgress();
        assertThat(cluster.await(gone).gone()).containsExactly(2);
    }

    @Test
    void aSurvivorThatLaggedGoesOnFromItsOwnLogAndTheNewestDirectory() {
        ReplicationCluster cluster = ReplicationCluster.started(3, 4, 1);
        assertThat(cluster.node(0).directory.keepers().replicas()).containsExactlyInAnyOrder(0, 1, 2);
        assertThat(cluster.node(0).directory.placement(0).replicas()).containsExactlyInAnyOrder(0, 1, 2);
        quieten(cluster);
        int kept = cluster.entries();
        cluster.machine(0).kill();
        cluster.loaded = true;
        cluster.awaitProgress();
        changeSettings(cluster, "second");
        changeSettings(cluster, "third");
        quieten(cluster);
        loseDisks(cluster, 1, 2);
        cluster.machine(0).restart();
        cluster.run(3_000);

        cluster.histories.get(0).subList(kept, cluster.entries()).clear();
        assertThat(cluster.node(3).cluster.recover(1)).isTrue();
        cluster.loaded = true;
        cluster.awaitSettled(0);
        assertThat(cluster.node(0).directory.settings().toStringUtf8()).isEqualTo("third");
        changeSettings(cluster, "fourth");
    }

    @Test
    void withNoCopyLeftNothingIsRecovered() {
        ReplicationCluster cluster = ReplicationCluster.started(4, 4, 1);
        loseDisks(cluster, 0, 1, 2);
        assertThat(cluster.node(3).cluster.status().lostCopies().get(0))
                .isEqualTo(new LostCopies(List.of(0, 1, 2), List.of()));
        assertThat(cluster.node(3).cluster.recover(1)).isFalse();
    }

    private static void quieten(ReplicationCluster cluster) {
        cluster.loaded = false;
        cluster.run(1_000);
    }

    /** They stay down until every leader has resigned. */
    private static void loseDisks(ReplicationCluster cluster, int... ids) {
        IntStream.of(ids).forEach(id -> cluster.machine(id).kill());
        IntStream.of(ids).forEach(id -> cluster.machine(id).disk().erase());
        cluster.run(2_000);
        IntStream.of(ids).forEach(id -> cluster.machine(id).restart());
        cluster.run(3_000);
    }

    private static void changeSettings(ReplicationCluster cluster, String settings) {
        ReplicationCluster.Node node = cluster.node(3);
        assertThat(cluster.await(node.cluster.updateSettings(
                        node.directory.settingsVersion(), ByteString.copyFromUtf8(settings))))
                .isTrue();
    }
}
