package tv.tiercast.replication.node;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.ClusterStatus;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Placement;
import tv.tiercast.replication.Replica;
import tv.tiercast.replication.ShardMachine;
import tv.tiercast.replication.directory.Edit;
import tv.tiercast.replication.directory.Editor;
import tv.tiercast.replication.mesh.Mesh;
import tv.tiercast.replication.mesh.PeerMeasurements;
import tv.tiercast.replication.mesh.PeerPulse;
import tv.tiercast.replication.shard.ReplicaHost;
import tv.tiercast.replication.shard.ShardReplica;
import tv.tiercast.replication.store.NodeStore;
import tv.tiercast.replication.store.StoredShard;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.runtime.Loop;

/** All of a controller's replicas, the directory's included, and what they see of it. Any thread may call it. */
final class HostedReplicas implements ReplicaHost {
    private final int self;
    private final Roster roster;
    private final DirectoryCheck check;
    private final Mesh mesh;
    private final Editor editor;
    private volatile Map<Loop, ShardLoop> loops = Map.of();

    HostedReplicas(int self, Roster roster, DirectoryCheck check, Mesh mesh, Editor editor) {
        this.self = self;
        this.roster = roster;
        this.check = check;
        this.mesh = mesh;
        this.editor = editor;
    }

    /** Called once, when the first directory has told how many shards there are. */
    void start(NodeStore store, LongSupplier random, Function<Replica, ShardMachine> machines) {
        Map<Loop, List<Integer>> numbers = new LinkedHashMap<>();
        for (int shard = Cluster.NO_SHARD; shard < directory().shardCount(); shard++) {
            numbers.computeIfAbsent(mesh.loopOf(shard), loop -> new ArrayList<>())
                    .add(shard);
        }
        Map<Integer, StoredShard> found = store.takeFound();
        Map<Loop, ShardLoop> started = new LinkedHashMap<>();
        numbers.forEach((loop, shards) ->
                started.put(loop, new ShardLoop(loop, shards, found, this, store, random.getAsLong(), machines)));
        loops = started;
    }

    /** Completes once the shards found on disk have their state. */
    CompletableFuture<Void> loaded() {
        return CompletableFuture.allOf(
                loops.values().stream().map(ShardLoop::loaded).toArray(CompletableFuture[]::new));
    }

    void onDirectory(Directory directory) {
        loops.values().forEach(loop -> loop.onDirectory(directory));
    }

    void deliver(int from, PeerMessage message) {
        ShardLoop loop = loops.get(mesh.loopOf(message.getShard()));
        if (loop != null) {
            loop.deliver(from, message);
        }
    }

    void forEach(Consumer<ShardReplica> event) {
        loops.values().forEach(loop -> loop.forEach(event));
    }

    List<ClusterStatus.Shard> status() {
        return loops.values().stream()
                .flatMap(loop -> loop.status().stream())
                .sorted(Comparator.comparingInt(ClusterStatus.Shard::shard))
                .toList();
    }

    @Override
    public PeerMeasurements measurements() {
        return mesh.measurements();
    }

    @Override
    public PeerPulse pulseOf(int peer) {
        return mesh.pulseOf(peer);
    }

    @Override
    public int self() {
        return self;
    }

    @Override
    public Directory directory() {
        return roster.directory();
    }

    @Override
    public boolean hasNewestDirectory() {
        return roster.hasNewestDirectory();
    }

    @Override
    public boolean hasCheckedDirectory() {
        return check.isDone();
    }

    @Override
    public boolean isUp(int member) {
        return roster.isUp(member);
    }

    @Override
    public boolean isAbsent(int member) {
        return roster.isAbsent(member);
    }

    @Override
    public void watchPeersClosely() {
        mesh.watchPeersClosely();
    }

    @Override
    public boolean isGone(int member) {
        return roster.isGone(member);
    }

    @Override
    public void send(int to, PeerMessage message) {
        // So no keeper is elected by a recovery without knowing of it.
        boolean marked = message.getShard() == Cluster.NO_SHARD && roster.recoveryMark() != 0;
        mesh.send(
                to,
                marked
                        ? message.toBuilder()
                                .setRecoveryMark(roster.recoveryMark())
                                .build()
                        : message);
    }

    @Override
    public long queuedBytes(int to, int shard) {
        return mesh.queuedBytes(to, shard);
    }

    @Override
    public void onMoved(int shard, Placement placement) {
        editor.suggest(Edit.finishMove(shard, placement));
    }
}
