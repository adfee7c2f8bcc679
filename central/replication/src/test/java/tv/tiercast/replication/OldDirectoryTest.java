package tv.tiercast.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.replication.node.Founding;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimDisk;

/** A disk from before the members changed. {@link Chain} fails these tests if two histories part. */
class OldDirectoryTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFounderThatWasAloneLearnsOfTheOthers(boolean givenPeers) {
        ReplicationCluster cluster = grownWithTheFoundersFirstDisk();
        if (givenPeers) {
            cluster.start(0);
        } else {
            cluster.start(0, List.of());
        }
        cluster.awaitSettled(1);
        assertThat(cluster.node(0).directory.members()).hasSize(3);
    }

    @Test
    void aFounderThatCannotReachItsPeersServesNothing() {
        ReplicationCluster cluster = grownWithTheFoundersFirstDisk();
        cluster.world.network().partition(List.of(cluster.machine(0)), cluster.others(0));
        cluster.start(0);
        cluster.run(10_000);
        assertThat(cluster.node(0).cluster.hasCheckedDirectory()).isFalse();
        assertThat(cluster.node(0).cluster.awaitedPeers()).hasSize(2);
        assertThat(cluster.node(0).chains.get(0).replica.ready()).isFalse();
        cluster.world.network().healAll();
        cluster.awaitSettled(1);
    }

    @Test
    void aFounderThatCouldNotKnowGivesUpItsOwnHistory() {
        ReplicationCluster cluster = grownWithTheFoundersFirstDisk();
        Machine founder = cluster.machine(0).tolerateFailure();
        cluster.loaded = false;
        cluster.world.network().partition(List.of(founder), cluster.others(0));
        cluster.start(0, List.of());
        cluster.run(3_000);
        for (long version = 1; version <= cluster.node(1).directory.version(); version++) {
            cluster.await(cluster.node(0).cluster.updateSettings(version, ByteString.copyFromUtf8("alone")));
        }
        cluster.world.network().healAll();
        cluster.run(5_000);
        assertThat(founder.failure().orElseThrow()).hasMessageContaining("has served alone");

        cluster.loaded = true;
        founder.kill();
        cluster.start(0);
        cluster.awaitSettled(1);
        assertThat(cluster.node(0).directory.settings()).isEqualTo(ReplicationCluster.FIRST_SETTINGS);
        assertThat(cluster.node(1).directory.settings()).isEqualTo(ReplicationCluster.FIRST_SETTINGS);
    }

    /** Without a peer it could not tell an old disk from that of a cluster of one, and would serve beside the others. */
    @Test
    void aFounderSharesNothingUntilItRunsWithAnotherMemberAsItsPeer() {
        ReplicationCluster cluster = ReplicationCluster.started(1, 1, 1);
        for (int id : List.of(1, 2)) {
            cluster.newMachine();
            cluster.await(cluster.node(0).cluster.add(ReplicationCluster.member(id)));
            cluster.start(id);
        }
        cluster.run(20_000);
        assertThat(cluster.node(1).directory.keepers().replicas()).containsExactly(0);
        assertThat(cluster.node(1).directory.placement(0).replicas()).containsExactly(0);
        assertThat(cluster.node(0).cluster.needsPeerToGrow()).isTrue();
        cluster.awaitProgress();

        cluster.machine(0).kill();
        cluster.start(0);
        cluster.awaitProgress();
        cluster.awaitSettled(0);
        assertThat(cluster.node(0).directory.placement(0).replicas()).hasSize(3);
        assertThat(cluster.node(0).cluster.needsPeerToGrow()).isFalse();
    }

    @Test
    void andItDoesNotStartWithoutOneAfterwards() {
        ReplicationCluster cluster = ReplicationCluster.started(1, 1, 1);
        cluster.grow(0);
        cluster.grow(0);
        cluster.awaitSettled(0);
        cluster.machine(0).kill();

        assertThatThrownBy(() -> cluster.start(0, List.of())).hasMessageContaining("--peer");
    }

    /** An earlier release, or a restore, leaves no sign in the folder that its controller was once alone. */
    @Test
    void norDoesAnyOtherMemberOfSeveral() {
        ReplicationCluster cluster = ReplicationCluster.started(1, 3, 1);
        for (List<Address> peers :
                List.of(List.<Address>of(), List.of(ReplicationCluster.member(0).peerAddress()))) {
            cluster.machine(0).kill();
            assertThatThrownBy(() -> cluster.start(0, peers)).hasMessageContaining("--peer");
        }
    }

    @Test
    void onlyTheFirstStartAfterARestoreWaitsForNoPeerThatWasLeftOut() {
        ReplicationCluster cluster = new ReplicationCluster(1, 0, List.of(List.of()));
        Machine restored = cluster.newMachine();
        List<Address> peers = List.of(
                ReplicationCluster.member(1).peerAddress(),
                ReplicationCluster.member(2).peerAddress());
        Founding.create(
                restored.boot(),
                ReplicationCluster.FOLDER,
                0,
                List.of(ReplicationCluster.member(0)),
                List.of(peers.get(0).toString()),
                ReplicationCluster.FIRST_SETTINGS,
                List.of(List.of()));
        cluster.run(200);
        restored.kill();
        cluster.start(0, peers);
        cluster.run(3_000);
        assertThat(cluster.node(0).cluster.awaitedPeers()).containsExactly(peers.get(1));

        restored.kill();
        cluster.start(0, peers.subList(0, 1));
        cluster.awaitProgress();
        assertThat(cluster.node(0).cluster.formerPeers())
                .containsExactly(peers.get(0).toString());

        // The disk may now be an old one, of a cluster that has grown back at that address.
        cluster.await(cluster.node(0).cluster.updateSettings(1, ByteString.copyFromUtf8("alone")));
        cluster.run(200);
        restored.kill();
        cluster.start(0, peers.subList(0, 1));
        cluster.run(5_000);
        assertThat(cluster.node(0).cluster.awaitedPeers()).containsExactly(peers.get(0));
        assertThat(cluster.node(0).cluster.hasCheckedDirectory()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aControllerWhosePeersWereAllReplacedCatchesUp(boolean givenNewPeer) {
        ReplicationCluster cluster = ReplicationCluster.started(2, 3, 1);
        SimDisk.Copy old = cluster.machine(0).disk().copy();
        for (int replaced : List.of(1, 2)) {
            cluster.grow(0);
            cluster.await(cluster.node(0).cluster.drain(replaced, true));
            cluster.awaitSettled(0);
            cluster.machine(replaced).kill();
            cluster.await(cluster.node(0).cluster.remove(replaced));
        }
        cluster.machine(0).kill();
        cluster.machine(0).disk().restore(old);
        cluster.start(0, List.of(ReplicationCluster.member(givenNewPeer ? 3 : 1).peerAddress()));
        cluster.awaitSettled(3);
        assertThat(cluster.node(0).directory.members()).extracting(Member::id).containsExactly(0, 3, 4);
    }

    /** The founder is left stopped. */
    private static ReplicationCluster grownWithTheFoundersFirstDisk() {
        ReplicationCluster cluster = ReplicationCluster.started(1, 1, 1);
        SimDisk.Copy old = cluster.machine(0).disk().copy();
        cluster.grow(0);
        cluster.grow(0);
        cluster.awaitSettled(0);
        cluster.machine(0).kill();
        cluster.machine(0).disk().restore(old);
        cluster.run(1_500);
        return cluster;
    }
}
