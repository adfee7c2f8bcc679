package tv.tiercast.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.replication.node.ClusterNode;
import tv.tiercast.replication.node.Founding;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimDisk;
import tv.tiercast.storage.DiskWatch;

/** {@link Chain} fails these tests if an entry that any replica applied is lost. */
class DiskFaultTest {
    @Test
    void everyControllerLosesPowerAtOnce() {
        ReplicationCluster cluster = ReplicationCluster.started(1, 3, 3);
        for (int round = 0; round < 4; round++) {
            cluster.run(1_500);
            cluster.machines.forEach(Machine::powerLoss);
            cluster.takeLongestGapMs();
            cluster.machines.forEach(Machine::restart);
            cluster.awaitProgress();
            assertThat(cluster.takeLongestGapMs()).isLessThan(1_000);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aForgetfulVoterAndALaggingOneElectNobody(boolean empty) {
        ReplicationCluster cluster = ReplicationCluster.started(2, 3, 1);
        cluster.awaitSettled(0);
        SimDisk.Copy old = cluster.machine(1).disk().copy();
        cluster.world.network().partition(List.of(cluster.machine(2)), cluster.others(2));
        cluster.run(500);
        cluster.machine(1).kill();
        if (empty) {
            cluster.machine(1).disk().erase();
        } else {
            cluster.machine(1).disk().restore(old);
        }
        cluster.run(20);
        cluster.machine(0).pause();
        cluster.world.network().healAll();
        cluster.machine(1).restart();

        cluster.run(3_000);
        assertThat(cluster.leader(0)).isEqualTo(0);
        assertThat(cluster.node(1).cluster.status().shards().get(0).awaited()).containsExactly(0);
        cluster.machine(0).resume();
        cluster.awaitSettled(0);
    }

    @Test
    void anOldDiskThatHasHadItsAnswersStillElectsNobodyBehindThem() {
        ReplicationCluster cluster = ReplicationCluster.started(9, 3, 1);
        cluster.awaitSettled(0);
        SimDisk.Copy old = cluster.machine(1).disk().copy();
        cluster.world.network().partition(cluster.machine(0), cluster.machine(2));
        cluster.run(500);
        cluster.machine(1).kill();
        cluster.machine(1).disk().restore(old);
        cluster.world
                .network()
                .tapFrames((from, to, frame) -> from.equals(cluster.machine(0)) && isAppend(frame) ? null : frame);
        cluster.machine(1).restart();
        cluster.run(700);
        assertThat(cluster.node(1).cluster.status().shards().get(0).awaited()).isEmpty();
        cluster.machine(0).kill();

        cluster.run(3_000);
        assertThat(cluster.leader(0)).isEqualTo(Replica.NOBODY);
        cluster.world.network().tapFrames((from, to, frame) -> frame);
        cluster.world.network().healAll();
        cluster.machine(0).restart();
        cluster.awaitSettled(0);
    }

    private static boolean isAppend(byte[] frame) {
        try {
            return PeerMessage.parseFrom(frame).hasAppend();
        } catch (InvalidProtocolBufferException otherKind) {
            return false;
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".log", ".snapshot", "directory"})
    void aFlippedByteIsMendedFromThePeers(String file) {
        ReplicationCluster cluster = ReplicationCluster.started(3, 3, 2);
        for (int round = 0; round < 3; round++) {
            cluster.run(500);
            cluster.machine(round).kill();
            assertThat(cluster.machine(round).disk().corruptByte(name -> name.endsWith(file)))
                    .isTrue();
            cluster.machine(round).restart();
            cluster.awaitSettled(0);
        }
    }

    @Test
    void theOnlyCopyIsNeverThrownAway() {
        ReplicationCluster cluster = ReplicationCluster.started(4, 1, 1);
        cluster.machine(0).kill();
        cluster.machine(0).disk().corruptByte("shard-0.snapshot"::equals);
        assertThatThrownBy(cluster.machine(0)::restart)
                .isInstanceOf(OperationFailedException.class)
                .hasMessageContaining("shard-0.snapshot is damaged")
                .hasMessageContaining("no other controller has a copy");
    }

    @Test
    void aFullDiskStopsOnlyItsNode() {
        ReplicationCluster cluster = ReplicationCluster.started(5, 3, 3);
        Machine full = cluster.machine(0).tolerateFailure();
        full.disk().fill(1_000);
        cluster.run(5_000);
        assertThat(full.failure().orElseThrow()).hasMessageContaining("cannot write");
        cluster.awaitProgress();
        full.disk().unfill();
        full.restart();
        cluster.awaitSettled(0);
    }

    @Test
    void aLeaderWhoseDiskHangsGivesWaySoThatARestartedReplicaCounts() {
        ReplicationCluster cluster = ReplicationCluster.started(11, 3, 1);
        cluster.awaitSettled(0);
        cluster.machine(0).disk().setSyncTime(Duration.ofMinutes(1));
        cluster.run(100);
        cluster.machine(2).kill();
        cluster.run(1_500);
        cluster.machine(2).restart();
        cluster.awaitProgress();
        assertThat(cluster.leader(0)).isNotEqualTo(0);

        cluster.machine(0).disk().setSyncTime(Duration.ofMillis(1));
        cluster.loaded = false;
        cluster.run(90_000);
        cluster.loaded = true;
        cluster.awaitSettled(0);
    }

    @Test
    void anIdleFollowerWhoseDiskHangsDoesNotCountAsServing() {
        ReplicationCluster cluster = ReplicationCluster.started(12, 3, 1);
        cluster.awaitSettled(0);
        cluster.loaded = false;
        cluster.run(1_000);
        cluster.machine(1).disk().setSyncTime(Duration.ofMinutes(1));
        cluster.run(DiskWatch.DOUBTED_AFTER_MS);
        assertThat(cluster.node(1).cluster.diskSilentMs()).isGreaterThanOrEqualTo(DiskWatch.DOUBTED_AFTER_MS);
        for (int look = 0; look < 50; look++) {
            cluster.run(100);
            assertThat(cluster.node(0).cluster.diskSilentMs()).isLessThan(DiskWatch.DOUBTED_AFTER_MS);
        }
        assertThat(cluster.node(1).cluster.hasHungDisk()).isTrue();
        assertThat(cluster.node(2).cluster.status().serves(1, 0)).isFalse();
        assertThat(cluster.node(2).cluster.status().serves(0, 0)).isTrue();
    }

    @Test
    void aSlowDiskSkipsTheDirectoriesThatItHasNoTimeFor() {
        ReplicationCluster cluster = ReplicationCluster.started(13, 3, 1);
        cluster.awaitSettled(0);
        cluster.machine(2).disk().setSyncTime(Duration.ofMillis(300));
        for (long version = 1; version < 50; version++) {
            cluster.await(cluster.node(0).cluster.updateSettings(version, ByteString.copyFromUtf8("next")));
        }
        cluster.run(5_000);
        cluster.machines.forEach(Machine::kill);
        cluster.machine(2).restart();
        cluster.run(2_000);
        assertThat(cluster.node(2).directory.settingsVersion()).isEqualTo(50);
    }

    @Test
    void theLogIsCutAndALongAbsenceEndsWithASnapshot() {
        ReplicationCluster cluster = ReplicationCluster.started(6, 3, 1);
        cluster.entryBytes = 10_000;
        cluster.machine(2).kill();
        cluster.run(20_000);
        assertThat(cluster.entries() * 10_000L).isGreaterThan(35_000_000);
        assertThat(cluster.node(0).cluster.status().logBytes()).isLessThan(18_000_000);
        cluster.machine(2).restart();
        cluster.awaitSettled(0);
    }

    @Test
    void aFolderIsUsedOnlyByItsOwnerAndCreatedOnlyOnce() {
        ReplicationCluster cluster = new ReplicationCluster(7, 3, List.of(List.of()));
        Machine founder = cluster.machine(0);
        assertThatThrownBy(() ->
                        founder.start(p -> new ClusterNode(p, ClusterSettings.of(1, ReplicationCluster.FOLDER))))
                .hasMessageContaining("belongs to controller 0");
        assertThatThrownBy(() -> cluster.newMachine()
                        .start(p -> new ClusterNode(p, ClusterSettings.of(3, ReplicationCluster.FOLDER))))
                .hasMessageContaining("holds no cluster");
        assertThatThrownBy(() -> Founding.create(
                        founder.boot(),
                        ReplicationCluster.FOLDER,
                        0,
                        List.of(ReplicationCluster.member(0)),
                        1,
                        ByteString.EMPTY))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("not empty");
    }

    @Test
    void aFounderCreatedFromOtherInputIsKeptOut() {
        ReplicationCluster cluster = new ReplicationCluster(10, 3, List.of(List.of()));
        Machine odd = cluster.machine(2);
        odd.disk().erase();
        List<Member> members =
                IntStream.range(0, 3).mapToObj(ReplicationCluster::member).toList();
        Founding.create(odd.boot(), ReplicationCluster.FOLDER, 2, members, 1, ByteString.copyFromUtf8("other"));
        cluster.run(200);
        odd.kill();
        IntStream.range(0, 3).forEach(cluster::start);
        cluster.run(1_000);
        assertThat(cluster.node(0).cluster.status().reachable()).containsExactly(0, 1);
        assertThat(cluster.entries()).isZero();
    }

    @Test
    void aClusterCanStartFromSnapshots() {
        ReplicationCluster cluster = new ReplicationCluster(8, 3, List.of(Chain.snapshot(1, 42)));
        cluster.histories.get(0).add(42L);
        IntStream.range(0, 3).forEach(cluster::start);
        cluster.awaitSettled(0);
        assertThat(cluster.entries()).isGreaterThan(1);
    }
}
