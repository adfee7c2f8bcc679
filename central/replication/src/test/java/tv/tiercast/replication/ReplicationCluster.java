package tv.tiercast.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import tv.tiercast.replication.node.ClusterNode;
import tv.tiercast.replication.node.Founding;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.World;

/** Simulated controllers whose leaders keep appending to {@link Chain}s. */
final class ReplicationCluster {
    static final Path FOLDER = Path.of("data");
    static final ByteString FIRST_SETTINGS = ByteString.copyFromUtf8("first");

    final World world;
    final int shards;
    final List<Machine> machines = new ArrayList<>();
    final List<List<Long>> histories = new ArrayList<>();
    int entryBytes = 600;
    boolean loaded = true;
    /** The turns that a snapshot takes to restore. Each lasts as long as its loop takes to wake. */
    IntSupplier restoreSteps = () -> 0;

    private final long[] lastEntryMs;
    private long longestGapMs;

    /** One controller's process. */
    final class Node implements ClusterHandler {
        final Cluster cluster;
        final Map<Integer, Chain> chains = new TreeMap<>();
        final List<String> messages = new ArrayList<>();
        Directory directory;
        boolean hasLoaded;

        Node(Platform platform, ClusterSettings settings) {
            cluster = new ClusterNode(platform, settings);
            cluster.start(this);
            for (int shard = 0; shard < shards; shard++) {
                int number = shard;
                cluster.loopOf(shard).every(5, MILLISECONDS, () -> {
                    if (loaded && chains.containsKey(number)) {
                        chains.get(number).offer(platform.randomLong(), entryBytes);
                    }
                });
            }
        }

        @Override
        public void onDirectory(Directory newer) {
            directory = newer;
        }

        @Override
        public ShardMachine openShard(Replica replica) {
            Chain chain = new Chain(
                    replica,
                    histories.get(replica.shard()),
                    () -> onNewEntry(replica.shard()),
                    () -> restoreSteps.getAsInt());
            chains.put(replica.shard(), chain);
            return chain;
        }

        @Override
        public void onLoaded() {
            hasLoaded = true;
        }

        @Override
        public void onMessage(int from, int shard, ByteString message) {
            messages.add(from + "/" + shard + "/" + message.toStringUtf8());
        }
    }

    /** Creates the founders' folders and starts nothing. */
    ReplicationCluster(long seed, int founders, List<List<ByteString>> snapshots) {
        world = new World(seed);
        shards = snapshots.size();
        lastEntryMs = new long[shards];
        snapshots.forEach(unused -> histories.add(new ArrayList<>()));
        List<Member> members = IntStream.range(0, founders)
                .mapToObj(ReplicationCluster::member)
                .toList();
        for (int id = 0; id < founders; id++) {
            Machine machine = newMachine();
            Founding.create(machine.boot(), FOLDER, id, members, List.of(), FIRST_SETTINGS, snapshots);
            world.runFor(Duration.ofMillis(200));
            machine.kill();
        }
    }

    static ReplicationCluster started(long seed, int founders, int shards) {
        ReplicationCluster cluster = new ReplicationCluster(seed, founders, Collections.nCopies(shards, List.of()));
        IntStream.range(0, founders).forEach(cluster::start);
        cluster.awaitProgress();
        return cluster;
    }

    static Member member(int id) {
        return new Member(id, Address.loopback(7000 + id), Address.loopback(8000 + id), Address.loopback(9000 + id));
    }

    Machine newMachine() {
        String name = "controller-" + machines.size();
        machines.add(world.machine(name, new Identity(Identity.Role.CONTROLLER, name, SiteSet.ALL)));
        return machines.get(machines.size() - 1);
    }

    void start(int id) {
        List<Address> peers = IntStream.range(0, machines.size())
                .filter(other -> other != id)
                .mapToObj(other -> member(other).peerAddress())
                .toList();
        start(id, peers);
    }

    void start(int id, List<Address> peers) {
        machine(id).start(platform -> new Node(platform, new ClusterSettings(id, FOLDER, null, peers, Map.of())));
    }

    /** Lists and starts one more controller. A founder that was alone is then restarted with its peers. */
    int grow(int through) {
        int id = machines.size();
        newMachine();
        await(node(through).cluster.add(member(id)));
        start(id);
        if (node(through).cluster.needsPeerToGrow()) {
            run(1_000);
            machine(through).kill();
            start(through);
            awaitProgress();
        }
        return id;
    }

    Machine machine(int id) {
        return machines.get(id);
    }

    List<Machine> others(int id) {
        return machines.stream().filter(machine -> !machine.equals(machine(id))).toList();
    }

    Node node(int id) {
        return machine(id).program(Node.class);
    }

    /** The running controller that is ready in the highest term. */
    int leader(int shard) {
        int leader = Replica.NOBODY;
        long term = 0;
        for (int id = 0; id < machines.size(); id++) {
            Chain chain = machine(id).isRunning() ? node(id).chains.get(shard) : null;
            if (chain != null && chain.replica.ready() && chain.replica.term() > term) {
                leader = id;
                term = chain.replica.term();
            }
        }
        return leader;
    }

    /** As an operator's cut does, which every replica hears of. */
    void watchLeadersClosely() {
        IntStream.range(0, machines.size())
                .filter(id -> machine(id).isRunning())
                .forEach(id -> node(id).chains.values().forEach(chain -> chain.replica.watchLeaderClosely()));
    }

    void run(long ms) {
        world.runFor(Duration.ofMillis(ms));
    }

    <T> T await(CompletableFuture<T> future) {
        world.runUntil("a change is answered", Duration.ofSeconds(6), future::isDone);
        return future.join();
    }

    int entries() {
        return histories.stream().mapToInt(List::size).sum();
    }

    void awaitProgress() {
        int[] before = histories.stream().mapToInt(List::size).toArray();
        poll(
                "every shard commits",
                10,
                () -> IntStream.range(0, shards)
                        .allMatch(shard -> histories.get(shard).size() > before[shard] + 8));
    }

    /** Waits until nothing moves, preferred leaders lead, and every running replica has all of today's history. */
    void awaitSettled(int observer) {
        int[] before = histories.stream().mapToInt(List::size).toArray();
        long[] version = {0, 0};
        poll("the cluster settles", 90, () -> {
            Directory directory = node(observer).directory;
            if (directory == null || directory.version() != version[0]) {
                version[0] = directory == null ? 0 : directory.version();
                version[1] = world.nowMs();
                return false;
            }
            return world.nowMs() - version[1] > 1_000
                    && !directory.keepers().moving()
                    && IntStream.range(0, shards).allMatch(shard -> isSettled(directory, shard, before[shard]));
        });
    }

    /** The longest wait between two commits of one shard since the last call. */
    long takeLongestGapMs() {
        IntStream.range(0, shards).forEach(this::onNewEntry);
        long gapMs = longestGapMs;
        longestGapMs = 0;
        return gapMs;
    }

    private boolean isSettled(Directory directory, int shard, int entries) {
        Placement placement = directory.placement(shard);
        return !placement.moving()
                && leader(shard) == placement.preferredLeader()
                && placement.replicas().stream().allMatch(id -> {
                    Chain chain = node(id).chains.get(shard);
                    return chain != null && chain.replica.served() && chain.count() > entries;
                });
    }

    private void poll(String what, int seconds, BooleanSupplier condition) {
        for (long endMs = world.nowMs() + seconds * 1_000L; !condition.getAsBoolean(); run(20)) {
            if (world.nowMs() > endMs) {
                throw new AssertionError("seed " + world.seed() + ": waited in vain until " + what + describe());
            }
        }
    }

    private String describe() {
        StringBuilder text = new StringBuilder();
        for (int id = 0; id < machines.size(); id++) {
            if (machine(id).isRunning()) {
                ClusterStatus status = node(id).cluster.status();
                Directory directory = node(id).directory;
                text.append(
                        "\n" + id + ": " + (directory == null ? "" : directory.keepers() + " " + directory.shards()));
                text.append("\n   " + status.directory());
                status.shards().forEach(shard -> text.append("\n   " + shard));
            }
        }
        return text.toString();
    }

    private void onNewEntry(int shard) {
        longestGapMs = Math.max(longestGapMs, world.nowMs() - lastEntryMs[shard]);
        lastEntryMs[shard] = world.nowMs();
    }
}
