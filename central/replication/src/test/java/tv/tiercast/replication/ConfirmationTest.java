package tv.tiercast.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConfirmationTest {
    @Test
    void aControllerHasEveryEarlierChangeOnceItIsConfirmed() {
        ReplicationCluster cluster = ReplicationCluster.started(1, 5, 1);
        int lagged = 0;
        for (int version = 1; version <= 25; version++) {
            ReplicationCluster.Node writer = cluster.node(version % 5);
            ReplicationCluster.Node reader = cluster.node(version / 5 % 5);
            cluster.await(writer.cluster.confirm());
            assertThat(cluster.await(writer.cluster.updateSettings(version, ByteString.copyFromUtf8("v" + version))))
                    .isTrue();
            lagged += reader.directory.settingsVersion() == version ? 1 : 0;

            long seen = cluster.await(
                    reader.cluster.confirm().thenApply(yes -> yes ? reader.directory.settingsVersion() : 0));
            assertThat(seen).isEqualTo(version + 1);
        }
        assertThat(lagged).as("readers that were behind when they asked").isPositive();
    }

    @Test
    void aLeaderThatWasReplacedDuringItsPauseDoesNotVouchForItsOldCopy() {
        ReplicationCluster cluster = ReplicationCluster.started(2, 3, 1);
        int leader = cluster.node(0).cluster.status().directory().leader();
        ReplicationCluster.Node old = cluster.node(leader);
        cluster.machine(leader).pause();
        assertThat(cluster.await(cluster.node((leader + 1) % 3).cluster.updateSettings(1, ByteString.EMPTY)))
                .isTrue();

        CompletableFuture<Long> seen =
                old.cluster.confirm().thenApply(yes -> yes ? old.directory.settingsVersion() : 0);
        cluster.machine(leader).resume();

        assertThat(cluster.await(seen)).isEqualTo(2);
    }

    @Test
    void withoutAQuorumTheAnswerIsNoAndSoonComesAtOnce() {
        ReplicationCluster cluster = ReplicationCluster.started(3, 3, 1);
        cluster.others(0).forEach(machine -> machine.pause());
        assertThat(cluster.await(cluster.node(0).cluster.confirm())).isFalse();

        CompletableFuture<Boolean> again = cluster.node(0).cluster.confirm();
        cluster.run(20);
        assertThat(again).isCompletedWithValue(false);

        cluster.others(0).forEach(machine -> machine.resume());
        cluster.run(3_000);
        assertThat(cluster.await(cluster.node(0).cluster.confirm())).isTrue();
    }
}
