package tv.tiercast.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.replication.wire.StartAnswer;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimDisk;

/** One controller is down, and others restart. {@link Chain} fails these tests if an applied entry is lost. */
class AbsentReplicaTest {
    enum Disk {
        KEPT,
        EMPTY,
        COPIED_BEFORE,
        COPIED_AFTER
    }

    @ParameterizedTest
    @EnumSource
    void eachSurvivorCanRestartInTurnWithAnyDisk(Disk disk) {
        ReplicationCluster cluster = ReplicationCluster.started(1, 3, 3);
        List<SimDisk.Copy> before = copies(cluster);
        cluster.machine(0).kill();
        cluster.run(1_500);
        List<SimDisk.Copy> after = copies(cluster);

        for (int id : List.of(1, 2, 2, 1)) {
            cluster.run(1_000);
            Machine machine = cluster.machine(id);
            machine.kill();
            cluster.takeLongestGapMs();
            switch (disk) {
                case KEPT -> {}
                case EMPTY -> machine.disk().erase();
                case COPIED_BEFORE -> machine.disk().restore(before.get(id));
                case COPIED_AFTER -> machine.disk().restore(after.get(id));
            }
            machine.restart();
            cluster.awaitProgress();
            assertThat(cluster.takeLongestGapMs()).isLessThan(1_500);
        }

        cluster.machine(0).restart();
        cluster.awaitSettled(0);
        cluster.machine(1).kill();
        cluster.awaitProgress();
    }

    @Test
    void bothSurvivorsCanLosePowerAfterTheThirdHasFallenSilent() {
        ReplicationCluster cluster = ReplicationCluster.started(2, 3, 3);
        cluster.machine(0).powerLoss();
        cluster.run(6_000);

        for (int round = 0; round < 3; round++) {
            cluster.others(0).forEach(Machine::powerLoss);
            cluster.others(0).forEach(Machine::restart);
            cluster.awaitProgress();
            cluster.run(3_000);
        }
    }

    /** The copy says that 0 is out, as it once was. Since then 0 and 1 have committed entries that 2 lacks. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyFromAnEarlierAbsenceElectsNobody(boolean theOtherRestartsToo) {
        ReplicationCluster cluster = ReplicationCluster.started(3, 3, 1);
        cluster.machine(0).kill();
        cluster.run(1_500);
        SimDisk.Copy old = cluster.machine(1).disk().copy();
        cluster.machine(0).restart();
        cluster.awaitSettled(0);
        cluster.world.network().partition(List.of(cluster.machine(2)), cluster.others(2));
        cluster.run(1_000);

        cluster.others(2).forEach(Machine::kill);
        cluster.machine(1).disk().restore(old);
        cluster.run(100);
        int entries = cluster.entries();
        cluster.world.network().healAll();
        cluster.machine(1).restart();
        if (theOtherRestartsToo) {
            cluster.machine(2).restart();
        }
        cluster.run(8_000);

        assertThat(cluster.entries()).isEqualTo(entries);
        assertThat(awaitedBy(cluster, 1)).containsExactly(0);
        cluster.machine(0).restart();
        cluster.awaitSettled(0);
    }

    /** Were 0 and 1 to go on alone, 2 would later vouch for a 1 that had forgotten it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theAbsentOneIsLetBackInOnlyByBoth(boolean giverHasForgotten) {
        ReplicationCluster cluster = ReplicationCluster.started(4, 3, 1);
        SimDisk.Copy old = cluster.machine(1).disk().copy();
        cluster.machine(0).pause();
        cluster.run(6_000);
        if (giverHasForgotten) {
            cluster.machine(1).kill();
            cluster.machine(1).disk().restore(old);
            cluster.machine(1).restart();
            cluster.awaitProgress();
        }

        cluster.world.network().partition(List.of(cluster.machine(2)), cluster.others(2));
        cluster.run(100);
        int entries = cluster.entries();
        cluster.machine(0).resume();
        cluster.run(3_000);

        assertThat(cluster.entries()).isEqualTo(entries);
        assertThat(awaitedBy(cluster, 1)).containsExactly(2);
        cluster.machine(2).kill();
        cluster.await(cluster.node(1).cluster.declareGone(2));
        cluster.awaitProgress();
    }

    @Test
    void aShortAbsenceShutsNobodyOut() {
        ReplicationCluster cluster = ReplicationCluster.started(5, 3, 3);
        cluster.machine(0).pause();
        cluster.run(4_000);

        cluster.machine(1).kill();
        cluster.machine(0).resume();

        cluster.run(100);
        cluster.awaitProgress();
    }

    @Test
    void aLostControllerIsReplacedUnaskedAndGetsShardsAgainIfItReturns() {
        ReplicationCluster cluster = ReplicationCluster.started(6, 4, 4);
        cluster.loaded = false;
        cluster.machine(0).powerLoss();
        cluster.run(175_000);
        assertThat(cluster.node(1).directory.version()).isEqualTo(1);

        cluster.loaded = true;
        cluster.run(20_000);

        Directory directory = cluster.node(1).directory;
        assertThat(directory.keepers().replicas()).containsExactlyInAnyOrder(1, 2, 3);
        assertThat(directory.shards())
                .allSatisfy(shard -> assertThat(shard.replicas()).containsExactlyInAnyOrder(1, 2, 3));
        cluster.machine(1).kill();
        cluster.awaitProgress();
        cluster.machine(1).restart();
        cluster.machine(0).restart();
        cluster.run(1_000);
        cluster.awaitSettled(0);
        assertThat(cluster.node(0).cluster.status().shards()).hasSize(3);
    }

    @Test
    void afterTwoFailuresInTurnOnlyTheSecondIsAwaited() {
        ReplicationCluster cluster = ReplicationCluster.started(7, 3, 1);
        cluster.machine(2).kill();
        cluster.run(3_000);
        cluster.machine(1).kill();
        cluster.run(3_000);
        assertThat(cluster.node(0).cluster.status().awaited(0)).containsExactly(1);

        cluster.machine(0).restart();
        cluster.run(3_000);
        assertThat(cluster.node(0).cluster.status().awaited(0)).containsExactly(1);
        cluster.machine(1).restart();
        cluster.awaitProgress();
    }

    /** Were 0 to confirm what it has only just heard from 2, then 2 could vouch for it without having what it had. */
    @Test
    void aPledgeOnAnOldDiskIsNotConfirmedByAGiverThatHasItFromThatDisk() {
        ReplicationCluster cluster = ReplicationCluster.started(8, 3, 1);
        cluster.machine(1).kill();
        cluster.run(1_500);
        SimDisk.Copy old = cluster.machine(2).disk().copy();
        cluster.machine(1).restart();
        cluster.awaitSettled(0);

        List<StartAnswer> toHolder = new ArrayList<>();
        cluster.world.network().tapFrames((from, to, frame) -> {
            StartAnswer answer = startAnswerIn(frame);
            if (answer == null || !from.equals(cluster.machine(0)) || !to.equals(cluster.machine(2))) {
                return frame;
            }
            return answer.getStarted() && toHolder.add(answer) ? frame : null;
        });
        cluster.others(1).forEach(Machine::kill);
        cluster.machine(2).disk().restore(old);
        cluster.others(1).forEach(Machine::restart);
        cluster.awaitSettled(0);
        assertThat(toHolder).isNotEmpty().noneMatch(StartAnswer::hasGiven);
    }

    private static StartAnswer startAnswerIn(byte[] frame) {
        try {
            PeerMessage message = PeerMessage.parseFrom(frame);
            return message.hasStartAnswer() ? message.getStartAnswer() : null;
        } catch (InvalidProtocolBufferException e) {
            return null;
        }
    }

    private static List<SimDisk.Copy> copies(ReplicationCluster cluster) {
        return cluster.machines.stream().map(machine -> machine.disk().copy()).toList();
    }

    private static List<Integer> awaitedBy(ReplicationCluster cluster, int id) {
        return cluster.node(id).cluster.status().shards().get(0).awaited();
    }
}
