package tv.tiercast.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimNetwork;

/** Times here are simulated, so they are the same in every run. */
class SuccessionTest {
    enum Failure {
        KILL(20),
        POWER_LOSS(50),
        PAUSE(50),
        ISOLATE(50),
        MUTE(50),
        DEAFEN(50);

        final long allowedGapMs;

        Failure(long allowedGapMs) {
            this.allowedGapMs = allowedGapMs;
        }
    }

    @ParameterizedTest
    @EnumSource
    void survivorsTakeOverQuicklyWhileACutWaits(Failure failure) {
        failAndRecover(failure, true, failure.allowedGapMs);
    }

    @ParameterizedTest
    @EnumSource
    void survivorsOtherwiseSitOutATenthOfASecond(Failure failure) {
        failAndRecover(failure, false, failure == Failure.KILL ? failure.allowedGapMs : 125);
    }

    private static void failAndRecover(Failure failure, boolean cutWaits, long allowedGapMs) {
        ReplicationCluster cluster = ReplicationCluster.started(0, 3, 6);
        cluster.awaitSettled(1);
        Machine victim = cluster.machine(0);
        cluster.takeLongestGapMs();
        switch (failure) {
            case KILL -> victim.kill();
            case POWER_LOSS -> victim.powerLoss();
            case PAUSE -> victim.pause();
            case ISOLATE -> cluster.world.network().partition(List.of(victim), cluster.others(0));
            case MUTE -> cluster.world.network().blockOneWay(List.of(victim), cluster.others(0));
            case DEAFEN -> cluster.world.network().blockOneWay(cluster.others(0), List.of(victim));
        }
        if (cutWaits) {
            cluster.watchLeadersClosely();
        }
        cluster.run(3_000);
        assertThat(cluster.takeLongestGapMs()).isLessThanOrEqualTo(allowedGapMs);

        cluster.world.network().healAll();
        victim.resume();
        if (!victim.isRunning()) {
            victim.restart();
        }
        cluster.awaitSettled(1);
        assertThat(cluster.takeLongestGapMs()).isLessThanOrEqualTo(25);
    }

    @Test
    void aFollowerThatWasCutOffOrPausedRaisesNoTerm() {
        ReplicationCluster cluster = ReplicationCluster.started(1, 3, 1);
        cluster.awaitSettled(0);
        long term = cluster.node(0).chains.get(0).replica.term();

        cluster.world.network().partition(List.of(cluster.machine(1)), cluster.others(1));
        cluster.run(3_000);
        assertThat(cluster.node(1).chains.get(0).replica.served()).isFalse();
        cluster.world.network().healAll();
        cluster.awaitSettled(0);
        cluster.world.network().partition(cluster.machine(0), cluster.machine(1));
        cluster.run(3_000);
        cluster.world.network().healAll();
        cluster.awaitSettled(0);
        cluster.machine(2).pause();
        cluster.run(1_000);
        cluster.machine(2).resume();
        cluster.awaitSettled(0);

        assertThat(cluster.node(0).chains.get(0).replica.term()).isEqualTo(term);
    }

    @Test
    void aPauseOfEveryNodeAtOnceElectsNobody() {
        ReplicationCluster cluster = ReplicationCluster.started(2, 3, 1);
        cluster.awaitSettled(0);
        long term = cluster.node(0).chains.get(0).replica.term();
        cluster.machines.forEach(Machine::pause);
        cluster.run(500);
        cluster.machines.forEach(Machine::resume);
        cluster.awaitProgress();
        assertThat(cluster.node(0).chains.get(0).replica.term()).isEqualTo(term);
    }

    @Test
    void electionsProvokedByAStallOfTheWholeNetworkAddLittleToIt() {
        ReplicationCluster cluster = ReplicationCluster.started(6, 3, 6);
        cluster.awaitSettled(0);
        cluster.takeLongestGapMs();
        for (int stall = 0; stall < 10; stall++) {
            SimNetwork network = cluster.world.network();
            network.partition(List.of(cluster.machine(0)), cluster.others(0));
            SimNetwork.Partition healedFirst = network.partition(cluster.machine(1), cluster.machine(2));
            cluster.run(300);
            healedFirst.heal();
            cluster.run(stall);
            network.healAll();
            cluster.run(200);
        }
        // After healing, the simulator takes up to 50 ms to retransmit.
        assertThat(cluster.takeLongestGapMs()).isLessThanOrEqualTo(300 + 10 + 50 + 20);
    }

    /** The other survivor takes the late one for dead, says that it cannot stand, and then stands after all. */
    @Test
    void aSplitVoteIsSettledWithoutWaiting() {
        ReplicationCluster cluster = ReplicationCluster.started(16, 3, 1);
        int splitVotes = 0;
        for (int hiccupAtMs = 0; hiccupAtMs < 20; hiccupAtMs++) {
            cluster.awaitSettled(0);
            cluster.run(10_000);
            cluster.takeLongestGapMs();
            Replica next = cluster.node(1).chains.get(0).replica;
            long term = next.term();
            next.watchLeaderClosely();
            cluster.machine(0).pause();
            cluster.run(hiccupAtMs);
            cluster.machine(2).setSendDelay(Duration.ofMillis(20), Duration.ZERO);
            cluster.run(20);
            cluster.machine(2).setSendDelay(Duration.ZERO, Duration.ZERO);
            cluster.run(500);

            assertThat(cluster.takeLongestGapMs()).isLessThanOrEqualTo(80);
            splitVotes += next.term() > term + 1 ? 1 : 0;
            cluster.machine(0).resume();
        }
        assertThat(splitVotes).isPositive();
    }

    @Test
    void theNextInLineYieldsToALongerLog() {
        ReplicationCluster cluster = ReplicationCluster.started(3, 3, 1);
        cluster.awaitSettled(0);
        cluster.world.network().partition(cluster.machine(0), cluster.machine(1));
        cluster.run(200);
        cluster.takeLongestGapMs();
        cluster.machine(0).kill();
        cluster.run(500);
        assertThat(cluster.leader(0)).isEqualTo(2);
        assertThat(cluster.takeLongestGapMs()).isLessThanOrEqualTo(25);
    }

    @Test
    void aRestartedReplicaThatWinsByItsLogPassesTheShardOnAtOnce() {
        ReplicationCluster cluster = ReplicationCluster.started(3, 3, 1);
        cluster.awaitSettled(0);
        cluster.run(20_000);
        cluster.machine(2).restart();
        cluster.run(3_000);
        cluster.world.network().partition(cluster.machine(0), cluster.machine(1));
        cluster.run(200);
        cluster.takeLongestGapMs();
        cluster.machine(0).kill();
        cluster.run(100);

        assertThat(cluster.leader(0)).isEqualTo(1);
        assertThat(cluster.takeLongestGapMs()).isLessThanOrEqualTo(30);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlowNodeIsNotHandedItsShardsBack(boolean slowLink) {
        ReplicationCluster cluster = ReplicationCluster.started(13, 3, 3);
        Machine slow = cluster.machine(0);
        slow.kill();
        if (slowLink) {
            slow.setSendDelay(Duration.ofMillis(60), Duration.ofMillis(5));
        } else {
            slow.disk().setSyncTime(Duration.ofMillis(60));
        }
        slow.restart();
        cluster.run(1_000);
        cluster.takeLongestGapMs();
        cluster.run(10_000);
        assertThat(cluster.leader(0)).isNotEqualTo(0);
        assertThat(cluster.takeLongestGapMs()).isLessThanOrEqualTo(15);

        slow.setSendDelay(Duration.ZERO, Duration.ZERO);
        slow.disk().setSyncTime(Duration.ofMillis(1));
        cluster.awaitSettled(0);
    }

    @Test
    void amongEqualLogsTheNextInThePlacementSucceeds() {
        ReplicationCluster cluster = ReplicationCluster.started(15, 3, 1);
        cluster.awaitSettled(0);
        cluster.loaded = false;
        cluster.run(200);
        cluster.machine(0).pause();
        cluster.run(125);
        assertThat(cluster.leader(0)).isEqualTo(1);
    }

    @Test
    void oneSlowDiskDelaysNoShard() {
        ReplicationCluster cluster = ReplicationCluster.started(4, 3, 6);
        cluster.awaitSettled(0);
        cluster.takeLongestGapMs();
        cluster.machine(0).disk().setSyncTime(Duration.ofMillis(400));
        cluster.run(8_000);
        assertThat(cluster.takeLongestGapMs()).isLessThanOrEqualTo(15);
    }

    /** The survivors miss each other's reports for a moment, so that votes often split. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void slowDisksMakeAnElectionSlowButNeverEndless(long seed) {
        ReplicationCluster cluster = ReplicationCluster.started(seed, 3, 3);
        cluster.machines.forEach(machine -> machine.disk().setSyncTime(Duration.ofMillis(200)));
        for (int round = 0; round < 6; round++) {
            cluster.run(3_000);
            cluster.takeLongestGapMs();
            cluster.machine(round % 3).pause();
            cluster.run(10L * round);
            cluster.machine((round + 1) % 3).pause();
            cluster.run(100);
            cluster.machine((round + 1) % 3).resume();
            cluster.run(4_000);
            assertThat(cluster.takeLongestGapMs()).isLessThan(2_000);
            cluster.machine(round % 3).resume();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {5, 6, 7, 8, 9, 10, 11, 12})
    void aLeaderIsElectedEvenIfEveryDiskIsSlow(long seed) {
        ReplicationCluster cluster = ReplicationCluster.started(seed, 3, 3);
        cluster.machines.forEach(machine -> machine.disk().setSyncTime(Duration.ofMillis(300)));
        cluster.run(1_000);
        cluster.machine(0).kill();
        cluster.awaitProgress();
        assertThat(IntStream.range(0, 3).map(cluster::leader)).doesNotContain(Replica.NOBODY);
    }
}
