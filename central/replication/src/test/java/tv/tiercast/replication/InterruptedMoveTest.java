package tv.tiercast.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.replication.directory.Edit;
import tv.tiercast.replication.wire.Entry.MembersChange.Kind;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.simulator.Machine;

/** Controllers fail at each step of a move. */
class InterruptedMoveTest {
    private static final int NEWCOMER = 3;

    private final ReplicationCluster cluster = ReplicationCluster.started(1, 3, 1);

    static List<Arguments> steps() {
        List<Arguments> steps = new ArrayList<>();
        for (int shard : List.of(Cluster.NO_SHARD, 0)) {
            for (int leaving : List.of(0, 1)) {
                for (Kind step : List.of(Kind.ADD_LEARNER, Kind.PROMOTE, Kind.REMOVE)) {
                    for (int reached = 0; reached < 3; reached++) {
                        steps.add(Arguments.of(shard, leaving, step, reached));
                    }
                }
            }
        }
        return steps;
    }

    @ParameterizedTest
    @MethodSource("steps")
    void theMoveEndsWithoutALeaderThatDies(int shard, int leaving, Kind step, int reached) {
        moveUntil(shard, leaving, step, reached).kill();
        cluster.run(15_000);
        int alive = cluster.machine(0).isRunning() ? 0 : 2;
        Placement placement = cluster.node(alive).directory.placement(shard);
        assertThat(placement.moving()).isFalse();
        assertThat(placement.replicas()).contains(NEWCOMER).doesNotContain(leaving);
        assertThat(cluster.node(alive).cluster.status().isServed(shard, placement))
                .isTrue();
    }

    /** In the middle of a move a shard has four voters, and needs three. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void ifTheLeaderAndTheNewcomerDieAtItsPromotionOneMustReturnAndTheOtherBeGivenUp(boolean leaderReturns) {
        Machine leader = moveUntil(0, 1, Kind.PROMOTE, 2);
        leader.kill();
        cluster.machine(NEWCOMER).kill();
        cluster.run(30_000);
        assertThat(cluster.node(2).cluster.status().serves(2, 0)).isFalse();

        (leaderReturns ? leader : cluster.machine(NEWCOMER)).restart();
        cluster.run(30_000);
        cluster.await(cluster.node(2).cluster.declareGone(leaderReturns ? NEWCOMER : 0));
        cluster.run(30_000);
        assertThat(cluster.node(2).cluster.status().serves(2, 0)).isTrue();
    }

    @Test
    void aNewcomerWithoutAVoteDoesNotLetASecondReplicaBeGivenUp() {
        cluster.machine(2).kill();
        cluster.run(100);
        cluster.await(cluster.node(0).cluster.declareGone(2));
        Directory moving = cluster.node(0).directory;
        Placement replacing = new Placement(List.of(0, 1, 2, NEWCOMER), 2);
        assertThatThrownBy(() -> Edit.requireMajorityWithout(
                        new Directory(
                                1,
                                moving.members(),
                                List.of(),
                                moving.gone(),
                                replacing,
                                List.of(replacing),
                                1,
                                moving.settings()),
                        List.of(1)))
                .hasMessageContaining("too few of the replicas [0, 1, 2]");
    }

    /** Returns the leader, once that step has been sent to so many replicas. No other hears of it. */
    private Machine moveUntil(int shard, int leaving, Kind step, int reached) {
        cluster.loaded = false;
        AtomicReference<Machine> leader = new AtomicReference<>();
        AtomicBoolean over = new AtomicBoolean();
        List<Machine> told = new ArrayList<>();
        cluster.world.network().tapFrames((from, to, frame) -> {
            if (over.get() || !changes(shard, step, frame)) {
                return frame;
            }
            leader.set(from);
            if (told.size() < reached && !told.contains(to)) {
                told.add(to);
            }
            return told.contains(to) ? frame : null;
        });
        cluster.newMachine();
        cluster.await(cluster.node(0).cluster.add(ReplicationCluster.member(NEWCOMER)));
        cluster.await(cluster.node(0).cluster.drain(leaving, true));
        cluster.start(NEWCOMER);
        cluster.world.runUntil("the step", Duration.ofSeconds(20), () -> leader.get() != null);
        cluster.run(3);
        over.set(true);
        return leader.get();
    }

    private static boolean changes(int shard, Kind step, byte[] frame) {
        try {
            PeerMessage message = PeerMessage.parseFrom(frame);
            return message.getShard() == shard
                    && message.getAppend().getEntriesList().stream()
                            .anyMatch(entry ->
                                    entry.hasChange() && entry.getChange().getKind() == step);
        } catch (InvalidProtocolBufferException e) {
            return false;
        }
    }
}
