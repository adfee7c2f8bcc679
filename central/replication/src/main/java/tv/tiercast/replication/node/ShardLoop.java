package tv.tiercast.replication.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import tv.tiercast.replication.ClusterStatus;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Replica;
import tv.tiercast.replication.ShardMachine;
import tv.tiercast.replication.shard.ReplicaHost;
import tv.tiercast.replication.shard.ShardReplica;
import tv.tiercast.replication.store.NodeStore;
import tv.tiercast.replication.store.StoredShard;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.runtime.Loop;

/** The replicas that share one loop. It opens and erases them as the directory says. Any thread may call it. */
final class ShardLoop {
    private final Loop loop;
    private final List<Integer> shards;
    private final ReplicaHost host;
    private final NodeStore store;
    private final SplittableRandom random;
    private final Function<Replica, ShardMachine> machines;
    private final Map<Integer, ShardReplica> replicas = new TreeMap<>();
    private final Map<Integer, StoredShard> found = new HashMap<>();
    private final Set<Integer> erasing = new HashSet<>();
    private final CompletableFuture<Void> loaded = new CompletableFuture<>();
    private Directory directory;
    private boolean ticking;
    private volatile List<ClusterStatus.Shard> status = List.of();

    ShardLoop(
            Loop loop,
            List<Integer> shards,
            Map<Integer, StoredShard> onDisk,
            ReplicaHost host,
            NodeStore store,
            long seed,
            Function<Replica, ShardMachine> machines) {
        this.loop = loop;
        this.shards = shards;
        this.host = host;
        this.store = store;
        this.random = new SplittableRandom(seed);
        this.machines = machines;
        directory = host.directory();
        shards.stream().filter(onDisk::containsKey).forEach(shard -> found.put(shard, onDisk.get(shard)));
    }

    List<ClusterStatus.Shard> status() {
        return status;
    }

    CompletableFuture<Void> loaded() {
        return loaded;
    }

    void onDirectory(Directory newer) {
        loop.execute(() -> {
            directory = newer;
            shards.forEach(this::reconcile);
            noteLoaded();
        });
    }

    void deliver(int from, PeerMessage message) {
        loop.execute(() -> {
            ShardReplica replica = replicas.get(message.getShard());
            if (replica != null) {
                replica.receive(from, message);
            }
        });
    }

    void forEach(Consumer<ShardReplica> event) {
        loop.execute(() -> replicas.values().forEach(event));
    }

    /** Ticks fall on multiples of their period, so that loops which share a thread wake it once. */
    private void tickWhileNeeded() {
        if (!ticking && !replicas.isEmpty()) {
            ticking = true;
            long periodNanos = MILLISECONDS.toNanos(ShardReplica.TICK_MS);
            loop.schedule(periodNanos - Math.floorMod(loop.nowNanos(), periodNanos), NANOSECONDS, this::tick);
        }
    }

    private void tick() {
        for (ShardReplica replica : List.copyOf(replicas.values())) {
            replica.tick();
            if (replica.isRemoved()) {
                erase(replica.shard());
            }
        }
        status = replicas.values().stream().map(ShardReplica::status).toList();
        noteLoaded();
        ticking = false;
        tickWhileNeeded();
    }

    private void noteLoaded() {
        if (!loaded.isDone() && found.isEmpty() && replicas.values().stream().allMatch(ShardReplica::hasLoaded)) {
            loaded.complete(null);
        }
    }

    private void reconcile(int shard) {
        StoredShard stored = found.remove(shard);
        if (!directory.placement(shard).replicas().contains(host.self())) {
            if (stored != null || replicas.containsKey(shard)) {
                erase(shard);
            }
        } else if (!replicas.containsKey(shard) && !erasing.contains(shard)) {
            StoredShard start = stored == null ? StoredShard.EMPTY : stored;
            replicas.put(shard, new ShardReplica(shard, loop, host, store, start, random, machines));
            tickWhileNeeded();
        }
    }

    private void erase(int shard) {
        ShardReplica replica = replicas.remove(shard);
        if (replica != null) {
            replica.close();
        }
        erasing.add(shard);
        store.erase(shard, loop, () -> {
            erasing.remove(shard);
            reconcile(shard);
        });
    }
}
