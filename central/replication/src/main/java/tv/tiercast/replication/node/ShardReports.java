package tv.tiercast.replication.node;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.ClusterStatus;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Placement;
import tv.tiercast.replication.wire.Notice;

/** How the shards fare across the cluster: which replicas do not serve, and how long each move has taken. Any thread may call it. */
final class ShardReports {
    private record Move(List<Integer> replicas, long sinceMs) {}

    private final Map<Integer, Map<Integer, List<Integer>>> stopped = new ConcurrentHashMap<>();
    private final Map<Integer, List<Integer>> emptyShards = new ConcurrentHashMap<>();
    private final Map<Integer, Move> moves = new TreeMap<>();
    private List<Integer> up = List.of();
    private volatile Map<Integer, Long> movingMs = Map.of();

    /** A controller's own replicas that do not serve, those that it has yet to open included. */
    static Map<Integer, List<Integer>> ownStopped(int self, Directory directory, List<ClusterStatus.Shard> held) {
        Map<Integer, List<Integer>> own = new TreeMap<>();
        groups(directory)
                .filter(shard -> directory.placement(shard).replicas().contains(self))
                .forEach(shard -> own.put(shard, List.of()));
        held.forEach(one -> own.computeIfPresent(one.shard(), (shard, none) -> one.served() ? null : one.awaited()));
        return own;
    }

    /** Adds to a notice the sender's replicas that do not serve. */
    static void describe(int self, Directory directory, List<ClusterStatus.Shard> held, Notice.Builder notice) {
        List<Integer> empty = ownEmpty(held);
        ownStopped(self, directory, held)
                .forEach((shard, awaited) -> notice.addStoppedBuilder()
                        .setShard(shard)
                        .addAllAwaited(awaited)
                        .setEmpty(empty.contains(shard)));
    }

    void onNotice(int from, Notice notice) {
        Map<Integer, List<Integer>> theirs = new TreeMap<>();
        notice.getStoppedList().forEach(one -> theirs.put(one.getShard(), one.getAwaitedList()));
        stopped.put(from, theirs);
        emptyShards.put(
                from,
                notice.getStoppedList().stream()
                        .filter(Notice.Stopped::getEmpty)
                        .map(Notice.Stopped::getShard)
                        .toList());
    }

    /** A peer that comes back may have restarted, so what it said before no longer counts. */
    synchronized void onPeersChanged(List<Integer> nowUp) {
        stopped.keySet().removeIf(id -> !up.contains(id) || !nowUp.contains(id));
        emptyShards.keySet().retainAll(stopped.keySet());
        up = nowUp;
    }

    synchronized void tick(Directory directory, long nowMs) {
        Map<Integer, Long> lasted = new TreeMap<>();
        groups(directory).filter(shard -> directory.placement(shard).moving()).forEach(shard -> {
            Placement placement = directory.placement(shard);
            Move seen = new Move(placement.replicas(), nowMs);
            Move move = moves.merge(shard, seen, (old, now) -> old.replicas.equals(now.replicas) ? old : now);
            lasted.put(shard, nowMs - move.sinceMs);
        });
        moves.keySet().retainAll(lasted.keySet());
        movingMs = lasted;
    }

    Map<Integer, Map<Integer, List<Integer>>> stoppedAt(List<Integer> controllers) {
        Map<Integer, Map<Integer, List<Integer>>> known = new TreeMap<>(stopped);
        known.keySet().retainAll(controllers);
        return known;
    }

    Map<Integer, ClusterStatus.LostCopies> lostCopies(int self, List<ClusterStatus.Shard> held, Roster roster) {
        Directory directory = roster.directory();
        Map<Integer, List<Integer>> known = new TreeMap<>(emptyShards);
        known.keySet().removeIf(id -> !roster.isUp(id));
        known.put(self, ownEmpty(held));
        Map<Integer, ClusterStatus.LostCopies> lost = new TreeMap<>();
        groups(directory).forEach(shard -> {
            List<Integer> replicas = directory.placement(shard).replicas();
            List<Integer> empty = replicas.stream()
                    .filter(id -> known.getOrDefault(id, List.of()).contains(shard))
                    .sorted()
                    .toList();
            List<Integer> survivors = replicas.stream()
                    .filter(id -> !empty.contains(id) && !roster.isGone(id))
                    .sorted()
                    .toList();
            if (!empty.isEmpty() && survivors.size() <= replicas.size() / 2) {
                lost.put(shard, new ClusterStatus.LostCopies(empty, survivors));
            }
        });
        return lost;
    }

    Map<Integer, Long> movingMs() {
        return movingMs;
    }

    private static List<Integer> ownEmpty(List<ClusterStatus.Shard> held) {
        return held.stream()
                .filter(ClusterStatus.Shard::empty)
                .map(ClusterStatus.Shard::shard)
                .toList();
    }

    private static IntStream groups(Directory directory) {
        return IntStream.range(Cluster.NO_SHARD, directory.shardCount());
    }
}
