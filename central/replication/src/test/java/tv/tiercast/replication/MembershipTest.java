package tv.tiercast.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.replication.wire.Entry;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.simulator.Machine;

class MembershipTest {
    @Test
    void ofRacingSettingsUpdatesExactlyOneWinsAndEveryoneSeesIt() {
        ReplicationCluster cluster = ReplicationCluster.started(1, 5, 5);
        List<CompletableFuture<Boolean>> updates = IntStream.range(0, 5)
                .mapToObj(id -> cluster.node(id).cluster.updateSettings(1, ByteString.copyFromUtf8("by " + id)))
                .toList();
        List<Boolean> taken = updates.stream().map(cluster::await).toList();
        assertThat(taken).containsOnlyOnce(true);
        for (int id = 0; id < 5; id++) {
            assertThat(cluster.node(id).directory.settings().toStringUtf8()).isEqualTo("by " + taken.indexOf(true));
        }
    }

    @Test
    void aChangeWithoutAQuorumFailsInsteadOfHanging() {
        ReplicationCluster cluster = ReplicationCluster.started(2, 3, 1);
        cluster.others(0).forEach(machine -> machine.kill());
        assertThatThrownBy(() -> cluster.await(cluster.node(0).cluster.updateSettings(1, ByteString.EMPTY)))
                .hasCauseInstanceOf(OperationFailedException.class);
    }

    @Test
    void messagesArriveInOrder() {
        ReplicationCluster cluster = ReplicationCluster.started(3, 3, 2);
        List.of("a", "b").forEach(text -> cluster.node(0).cluster.send(2, 1, ByteString.copyFromUtf8(text)));
        cluster.run(20);
        assertThat(cluster.node(2).messages).containsExactly("0/1/a", "0/1/b");
    }

    @Test
    void growsFromThreeToSixAndShrinksAgainUnderLoad() {
        ReplicationCluster cluster = ReplicationCluster.started(4, 3, 6);
        cluster.takeLongestGapMs();
        IntStream.range(0, 3).forEach(unused -> cluster.grow(0));
        cluster.awaitSettled(0);
        Directory grown = cluster.node(0).directory;
        assertThat(grown.shards().stream().map(Placement::preferredLeader)).doesNotHaveDuplicates();
        for (int id = 0; id < 6; id++) {
            assertThat(cluster.node(id).cluster.status().shards()).hasSize(3);
        }

        IntStream.range(0, 3)
                .forEach(id -> cluster.await(cluster.node(5).cluster.drain(id, true)));
        cluster.awaitSettled(5);
        for (int id = 0; id < 3; id++) {
            cluster.machine(id).tolerateFailure();
            cluster.await(cluster.node(5).cluster.remove(id));
        }
        cluster.run(1_000);
        assertThat(cluster.machine(0).failure().orElseThrow()).hasMessageContaining("removed from the cluster");
        assertThat(cluster.node(5).directory.members()).extracting(Member::id).containsExactly(3, 4, 5);
        assertThat(cluster.takeLongestGapMs()).isLessThan(50);
    }

    @Test
    void twelveControllersShareTheShardsEvenly() {
        ReplicationCluster cluster = ReplicationCluster.started(9, 6, 12);
        IntStream.range(0, 6).forEach(unused -> cluster.grow(0));
        cluster.awaitSettled(0);
        assertThat(cluster.node(11).directory.shards().stream().map(Placement::preferredLeader))
                .doesNotHaveDuplicates();
        IntStream.range(0, 12)
                .forEach(id ->
                        assertThat(cluster.node(id).cluster.status().shards()).hasSize(3));

        cluster.takeLongestGapMs();
        cluster.watchLeadersClosely();
        cluster.machine(cluster.node(11).directory.keepers().preferredLeader()).pause();
        cluster.run(1_000);
        assertThat(cluster.takeLongestGapMs()).isLessThanOrEqualTo(50);
    }

    @Test
    void growsFromOneControllerToThree() {
        ReplicationCluster cluster = ReplicationCluster.started(5, 1, 3);
        cluster.grow(0);
        cluster.grow(0);
        cluster.awaitSettled(0);
        cluster.machine(0).kill();
        cluster.awaitProgress();
        assertThat(cluster.await(cluster.node(1).cluster.updateSettings(1, ByteString.EMPTY)))
                .isTrue();
    }

    @Test
    void aMoveToANewcomerThatDiesIsUndone() {
        ReplicationCluster cluster = ReplicationCluster.started(6, 3, 3);
        int newcomer = cluster.grow(0);
        cluster.world.runUntil(
                "a shard moves",
                Duration.ofSeconds(5),
                () -> cluster.node(0).directory.shards().stream().anyMatch(Placement::moving));
        cluster.machine(newcomer).kill();
        cluster.awaitSettled(0);
        assertThat(cluster.node(0).directory.shards())
                .allMatch(shard -> !shard.replicas().contains(newcomer));
    }

    @Test
    void aMoveIsFinishedThoughAReplicaThatStaysDiesAsItBegins() {
        ReplicationCluster cluster = ReplicationCluster.started(6, 3, 3);
        int newcomer = cluster.grow(0);
        cluster.world.runUntil(
                "a shard moves",
                Duration.ofSeconds(5),
                () -> cluster.node(0).directory.shards().stream().anyMatch(Placement::moving));
        List<Placement> shards = cluster.node(0).directory.shards();
        Placement moving = shards.stream().filter(Placement::moving).findFirst().orElseThrow();
        cluster.machine(moving.bystanders().get(1)).kill();
        cluster.run(10_000);
        Placement after = cluster.node(newcomer).directory.placement(shards.indexOf(moving));
        assertThat(after.moving()).isFalse();
        assertThat(after.replicas()).contains(newcomer);
        cluster.awaitProgress();
    }

    @Test
    void declaringAMemberGoneUnblocksARestartAndLetsItBeReplaced() {
        ReplicationCluster cluster = ReplicationCluster.started(7, 3, 3);
        assertThatThrownBy(() -> cluster.await(cluster.node(0).cluster.declareGone(2)))
                .hasMessageContaining("is running");
        cluster.machine(2).kill();
        cluster.run(500);
        cluster.machine(1).restart();
        cluster.run(500);
        int stalledAt = cluster.entries();
        cluster.run(2_000);
        assertThat(cluster.entries()).isEqualTo(stalledAt);

        assertThat(cluster.await(cluster.node(0).cluster.declareGone(2)).gone()).containsExactly(2);
        cluster.awaitProgress();
        cluster.machine(2).tolerateFailure().restart();
        cluster.grow(0);
        cluster.awaitSettled(0);
        assertThat(cluster.machine(2).failure().orElseThrow()).hasMessageContaining("declared gone");
        assertThat(cluster.await(cluster.node(0).cluster.remove(2)).members()).hasSize(3);
    }

    @Test
    void aNewcomerMayHaveTheAddressesOfAMemberThatIsGone() {
        ReplicationCluster cluster = ReplicationCluster.started(7, 3, 1);
        Member dead = ReplicationCluster.member(2);
        cluster.machine(2).kill();
        cluster.run(100);
        cluster.await(cluster.node(0).cluster.declareGone(2));

        cluster.await(
                cluster.node(0).cluster.add(new Member(3, dead.peerAddress(), dead.siteAddress(), dead.apiAddress())));
        cluster.newMachine();
        cluster.start(3);
        cluster.awaitSettled(0);

        assertThat(cluster.await(cluster.node(0).cluster.remove(2)).members())
                .extracting(Member::id)
                .containsExactly(0, 1, 3);
    }

    @Test
    void aDrainedMemberCannotBeRemovedOnceItIsNeededAgain() {
        ReplicationCluster cluster = ReplicationCluster.started(7, 4, 1);
        Cluster first = cluster.node(0).cluster;
        cluster.await(first.drain(3, true));
        cluster.awaitSettled(0);
        cluster.machine(1).kill();
        cluster.run(100);
        cluster.await(first.declareGone(1));

        assertThatThrownBy(() -> cluster.await(first.remove(3))).hasMessageContaining("would leave 2");
    }

    @Test
    void aMemberThatAnotherStillHearsIsNotGivenUp() {
        ReplicationCluster cluster = ReplicationCluster.started(7, 3, 1);
        cluster.world.network().partition(List.of(cluster.machine(0)), List.of(cluster.machine(1)));
        cluster.run(1_000);

        assertThatThrownBy(() -> cluster.await(cluster.node(0).cluster.declareGone(1)))
                .hasMessageContaining("in touch with controller 2");
    }

    @Test
    void aControllerThatIsCutOffGivesNobodyUpThenOrLater() {
        ReplicationCluster cluster = ReplicationCluster.started(7, 3, 1);
        cluster.world.network().partition(List.of(cluster.machine(0)), cluster.others(0));
        cluster.run(1_000);

        assertThatThrownBy(() -> cluster.await(cluster.node(0).cluster.declareGone(1)))
                .hasMessageContaining("nothing was changed");
        cluster.world.network().healAll();
        cluster.run(5_000);

        assertThat(cluster.node(2).directory.gone()).isEmpty();
        cluster.awaitSettled(1);
    }

    @Test
    void aConfirmedGoneOutlivesAPowerLossOfTheRest() {
        ReplicationCluster cluster = ReplicationCluster.started(10, 3, 1);
        cluster.machine(2).kill();
        cluster.machines.forEach(machine -> machine.disk().setSyncTime(Duration.ofMillis(50)));
        cluster.run(500);
        cluster.await(cluster.node(0).cluster.declareGone(2));
        cluster.others(2).forEach(Machine::powerLoss);
        cluster.others(2).forEach(Machine::restart);
        cluster.awaitProgress();
        assertThat(cluster.node(1).directory.gone()).containsExactly(2);
    }

    @Test
    void changesThatWouldCostRedundancyAreRefused() {
        ReplicationCluster cluster = ReplicationCluster.started(8, 3, 1);
        Cluster first = cluster.node(0).cluster;
        assertThatThrownBy(() -> cluster.await(first.drain(1, true)))
                .hasCauseInstanceOf(BadInputException.class)
                .hasMessageContaining("add a controller first");
        assertThatThrownBy(() -> cluster.await(first.remove(1))).hasMessageContaining("still holds 2 replicas");
        assertThatThrownBy(() -> cluster.await(first.remove(9))).hasMessageContaining("no controller 9");

        cluster.machine(1).kill();
        cluster.run(100);
        cluster.await(first.declareGone(1));
        cluster.machine(2).kill();
        cluster.run(100);
        assertThatThrownBy(() -> cluster.await(first.declareGone(2))).hasMessageContaining("too few of the replicas");
        cluster.machine(2).restart();
        cluster.awaitProgress();
    }

    @ParameterizedTest
    @CsvSource({"-1, false", "-1, true", "0, false", "0, true"})
    void declaringBothGoneGetsOutOfAReplacementThatDiesAtItsPromotion(int shard, boolean survivorsRestart) {
        ReplicationCluster cluster = ReplicationCluster.started(11, 3, 1);
        cluster.machine(2).kill();
        cluster.run(100);
        cluster.await(cluster.node(0).cluster.declareGone(2));
        int newcomer = cluster.grow(0);
        AtomicBoolean promoted = new AtomicBoolean();
        cluster.world.network().tapFrames((from, to, frame) -> {
            promoted.compareAndSet(false, promotes(shard, frame));
            return promoted.get() && to.equals(cluster.machine(newcomer)) ? null : frame;
        });
        cluster.world.runUntil("the promotion", Duration.ofSeconds(10), promoted::get);
        cluster.machine(newcomer).kill();
        cluster.run(12_000);
        assertThat(cluster.node(0).cluster.status().serves(0, shard)).isFalse();
        if (survivorsRestart) {
            List.of(0, 1).forEach(id -> cluster.machine(id).restart());
            cluster.run(1_000);
        }

        cluster.await(cluster.node(1).cluster.declareGone(newcomer));
        cluster.awaitProgress();
        int next = cluster.grow(0);
        cluster.awaitSettled(0);
        assertThat(cluster.node(0).directory.placement(shard).replicas()).containsExactlyInAnyOrder(0, 1, next);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShardWithNoLeaderHoldsUpNoOtherRepair(boolean stopsWhileMoving) {
        ReplicationCluster cluster = ReplicationCluster.started(12, 5, 12);
        cluster.loaded = false;
        Directory before = cluster.node(0).directory;
        if (stopsWhileMoving) {
            cluster.await(cluster.node(0).cluster.drain(3, true));
            cluster.world.runUntil(
                    "a shard of both moves",
                    Duration.ofSeconds(30),
                    () -> cluster.node(0).directory.shards().stream()
                            .anyMatch(shard ->
                                    shard.moving() && shard.bystanders().contains(4)));
        }
        cluster.machine(3).kill();
        cluster.machine(4).kill();
        cluster.run(100);
        cluster.machine(4).restart();
        cluster.run(1_000);
        cluster.run(240_000);

        ClusterStatus status = cluster.node(0).cluster.status();
        Directory after = cluster.node(0).directory;
        List<Integer> waiting = IntStream.range(0, 12)
                .filter(shard -> status.awaited(shard).contains(3))
                .boxed()
                .toList();
        assertThat(waiting)
                .isNotEmpty()
                .allMatch(shard -> before.placement(shard).replicas().contains(4) || status.isStalled(shard));
        assertThat(status.movingMs()).hasSize(stopsWhileMoving ? 1 : 0);
        assertThat(IntStream.range(0, 12)
                        .filter(shard -> after.placement(shard).replicas().contains(3)))
                .isEqualTo(waiting);
    }

    private static boolean promotes(int shard, byte[] frame) {
        try {
            PeerMessage message = PeerMessage.parseFrom(frame);
            return message.getShard() == shard
                    && message.getAppend().getEntriesList().stream()
                            .anyMatch(entry -> entry.getChange().getKind() == Entry.MembersChange.Kind.PROMOTE);
        } catch (InvalidProtocolBufferException e) {
            return false;
        }
    }

    @Test
    void aNewcomerMayHaveNoPortThatIsTaken() {
        ReplicationCluster cluster = ReplicationCluster.started(7, 3, 1);
        Member listed = ReplicationCluster.member(2);
        Member free = ReplicationCluster.member(3);
        for (Member newcomer : List.of(
                new Member(3, listed.siteAddress(), free.siteAddress(), free.apiAddress()),
                new Member(3, free.peerAddress(), free.siteAddress(), listed.apiAddress()),
                new Member(3, free.peerAddress(), free.siteAddress(), free.siteAddress()))) {
            assertThatThrownBy(() -> cluster.await(cluster.node(0).cluster.add(newcomer)))
                    .hasMessageContaining("is used twice");
        }
        assertThat(cluster.node(0).directory.members()).hasSize(3);
    }
}
