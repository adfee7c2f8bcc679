package tv.tiercast.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimDisk;
import tv.tiercast.simulator.SimNetwork;

/**
 * Overlapping random faults, with shards on the move in half of the seeds. {@link Chain} checks safety
 * throughout; after healing the cluster must settle. {@code -Dseeds=N -Dseed=FIRST} runs others.
 */
class RandomFaultsTest {
    static LongStream seeds() {
        long first = Long.getLong("seed", 0);
        return LongStream.range(first, first + Long.getLong("seeds", 12));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void nothingAppliedIsLostAndTheClusterHeals(long seed) {
        assertThat(play(seed).entries()).isPositive();
    }

    /** One controller comes and goes, so that it is shut out and let in again, while any copy of another's disk may return. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void nothingAppliedIsLostAroundAnAbsence(long seed) {
        boolean moving = seed % 2 == 1;
        ReplicationCluster cluster = ReplicationCluster.started(seed, moving ? 4 : 3, 2);
        SplittableRandom random = cluster.world.random();
        loadSlowlyAtTimes(cluster);
        int forgetful = random.nextInt(cluster.machines.size());
        SimDisk disk = cluster.machine(forgetful).disk();
        List<SimDisk.Copy> copies = new ArrayList<>(List.of(disk.copy()));
        for (int round = 0; round < 4; round++) {
            if (moving) {
                drainOne(cluster, random);
            }
            Machine absent = cluster.machine(random.nextInt(cluster.machines.size()));
            List<Machine> present = cluster.machines.stream()
                    .filter(each -> !each.equals(absent))
                    .toList();
            if (random.nextBoolean()) {
                absent.kill();
            } else {
                cluster.world.network().partition(List.of(absent), present);
                cluster.run(4_500);
            }
            int returnsAt = random.nextInt(2, 10);
            cluster.run(random.nextInt(1_500));
            for (int fault = 0; fault < 12; fault++) {
                if (fault == returnsAt) {
                    cluster.world.network().healAll();
                    crash(cluster, absent, Duration.ZERO, () -> {});
                }
                copies.add(disk.copy());
                SimDisk.Copy old = copies.get(random.nextInt(copies.size()));
                strike(cluster, random, fault < returnsAt ? present : cluster.machines, forgetful, old);
                cluster.run(random.nextInt(3) == 0 ? random.nextInt(10) : random.nextInt(700));
            }
            heal(cluster);
            cluster.awaitSettled(0);
        }
    }

    /** There is no spare follower to commit with, and no new entry to prompt a send. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void twoSurvivorsWithNoLoadCommitAllThatTheyHold(long seed) {
        ReplicationCluster cluster = ReplicationCluster.started(seed, 3, 6);
        SplittableRandom random = cluster.world.random();
        cluster.machine(2).kill();
        for (int round = 0; round < 5; round++) {
            cluster.loaded = true;
            for (int fault = 0; fault < 4; fault++) {
                Machine machine = cluster.machine(random.nextInt(2));
                machine.setSendDelay(Duration.ofMillis(random.nextInt(300)), Duration.ofMillis(random.nextInt(60)));
                machine.disk().setSyncTime(Duration.ofMillis(1 + random.nextInt(400)));
                cluster.run(random.nextInt(400));
                cluster.loaded = fault < 3;
                if (random.nextBoolean()) {
                    cluster.world.network().resetLinks(cluster.machine(0), cluster.machine(1));
                }
            }
            cluster.run(random.nextInt(2_000));
            cluster.machines.forEach(machine -> machine.setSendDelay(Duration.ZERO, Duration.ZERO));
            heal(cluster);
            cluster.run(2_400);
            List<ClusterStatus.Shard> before = cluster.node(0).cluster.status().shards();
            boolean wasWhole = unfinished(cluster).isEmpty();
            cluster.run(100);
            List<ClusterStatus.Shard> excused = unfinished(cluster);
            if (!excused.isEmpty()) {
                // Only a shard that is being handed back at this very moment is excused.
                assertThat(wasWhole).isTrue();
                cluster.run(100);
                assertThat(unfinished(cluster)).isEmpty();
                List<ClusterStatus.Shard> after =
                        cluster.node(0).cluster.status().shards();
                excused.forEach(shard -> assertHandedOver(find(before, shard.shard()), find(after, shard.shard())));
            }
        }
    }

    private static void assertHandedOver(ClusterStatus.Shard before, ClusterStatus.Shard after) {
        assertThat(after.leader()).isNotEqualTo(before.leader());
        assertThat(after.term()).isEqualTo(before.term() + 1);
    }

    private static ClusterStatus.Shard find(List<ClusterStatus.Shard> shards, int number) {
        return shards.stream()
                .filter(shard -> shard.shard() == number)
                .findFirst()
                .orElseThrow();
    }

    private static List<ClusterStatus.Shard> unfinished(ReplicationCluster cluster) {
        return IntStream.range(0, 2)
                .boxed()
                .flatMap(id -> cluster.node(id).cluster.status().shards().stream())
                .filter(shard -> !shard.served() || shard.commitIndex() != shard.lastIndex())
                .toList();
    }

    @Test
    void aSeedReplaysExactly() {
        ReplicationCluster one = play(1);
        ReplicationCluster other = play(1);
        assertThat(one.histories).isEqualTo(other.histories);
        assertThat(one.world.steps()).isEqualTo(other.world.steps());
    }

    private static ReplicationCluster play(long seed) {
        boolean moving = seed % 2 == 1;
        ReplicationCluster cluster = ReplicationCluster.started(seed, moving ? 4 : 3, 3);
        SplittableRandom random = cluster.world.random();
        loadSlowlyAtTimes(cluster);
        List<SimDisk.Copy> old =
                cluster.machines.stream().map(machine -> machine.disk().copy()).toList();
        for (int round = 0; round < 3; round++) {
            if (moving) {
                drainOne(cluster, random);
            }
            // The start-up rule covers one bad disk at a time.
            int forgetful = random.nextInt(cluster.machines.size());
            for (int fault = 0; fault < 12; fault++) {
                strike(cluster, random, cluster.machines, forgetful, old.get(forgetful));
                cluster.run(random.nextInt(3) == 0 ? random.nextInt(10) : random.nextInt(500));
            }
            heal(cluster);
            cluster.awaitSettled(0);
        }
        return cluster;
    }

    /** Every other snapshot takes up to a second to restore, so that faults strike replicas that vote without their state. */
    private static void loadSlowlyAtTimes(ReplicationCluster cluster) {
        SplittableRandom random = cluster.world.random();
        cluster.restoreSteps = () -> random.nextBoolean() ? 0 : random.nextInt(50_000);
    }

    private static void drainOne(ReplicationCluster cluster, SplittableRandom random) {
        int drained = random.nextInt(4);
        for (int id = 0; id < 4; id++) {
            cluster.await(cluster.node(0).cluster.drain(id, false));
        }
        cluster.await(cluster.node(0).cluster.drain(drained, true));
    }

    private static void strike(
            ReplicationCluster cluster, SplittableRandom random, List<Machine> among, int forgetful, SimDisk.Copy old) {
        int id = cluster.machines.indexOf(among.get(random.nextInt(among.size())));
        Machine machine = cluster.machine(id);
        Machine other = cluster.others(id).get(random.nextInt(cluster.machines.size() - 1));
        SimNetwork network = cluster.world.network();
        Duration length = Duration.ofMillis(random.nextInt(random.nextBoolean() ? 80 : 1_500));
        switch (random.nextInt(12)) {
            case 0 -> crash(cluster, machine, length, machine::kill);
            case 1 -> crash(cluster, machine, length, machine::powerLoss);
            case 2 -> among.forEach(each -> crash(cluster, each, length, each::powerLoss));
            case 3 -> {
                Machine victim = cluster.machine(forgetful);
                crash(cluster, victim, length, victim::kill);
                switch (random.nextInt(3)) {
                    case 0 -> victim.disk().erase();
                    case 1 -> victim.disk().restore(old);
                    default -> victim.disk().corruptByte(name -> true);
                }
            }
            case 4 -> {
                machine.pause();
                cluster.world.after(length, machine::resume);
            }
            case 5 -> cluster.world.after(length, network.partition(List.of(machine), cluster.others(id))::heal);
            case 6 -> cluster.world.after(length, network.partition(machine, other)::heal);
            case 7 -> cluster.world.after(length, network.blockOneWay(List.of(machine), cluster.others(id))::heal);
            case 8 -> network.resetLinks(machine, other);
            case 9 -> cluster.world.after(length, network.blockOneWay(cluster.others(id), List.of(machine))::heal);
            case 10 -> {
                machine.setSendDelay(Duration.ofMillis(random.nextInt(20)), Duration.ofMillis(1 + random.nextInt(5)));
                cluster.world.after(Duration.ofMillis(1_500), () -> machine.setSendDelay(Duration.ZERO, Duration.ZERO));
            }
            default -> machine.disk().setSyncTime(Duration.ofMillis(1 + random.nextInt(60)));
        }
    }

    private static void crash(ReplicationCluster cluster, Machine machine, Duration length, Runnable how) {
        how.run();
        cluster.world.after(length, () -> {
            if (!machine.isRunning()) {
                machine.restart();
            }
        });
    }

    private static void heal(ReplicationCluster cluster) {
        cluster.run(1_500);
        cluster.machines.forEach(machine -> machine.disk().setSyncTime(Duration.ofMillis(1)));
    }
}
