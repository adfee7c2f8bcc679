package tv.tiercast.replication;

import java.util.List;
import java.util.Map;

/**
 * The cluster as one controller sees it.
 *
 * @param reachable the members heard from lately, this one included
 * @param directory the state of the group that keeps the directory; its shard number is {@link Cluster#NO_SHARD}
 * @param shards those that this controller holds
 * @param stopped for each reachable controller that has said so, its replicas that do not serve, each with the members
 *     that it awaits
 * @param lostCopies by shard, the replicas that have lost their data, where too few others are left to elect a leader
 * @param movingMs by shard, for how long this controller has seen it moving
 */
public record ClusterStatus(
        List<Integer> reachable,
        Shard directory,
        List<Shard> shards,
        Map<Integer, Map<Integer, List<Integer>>> stopped,
        Map<Integer, LostCopies> lostCopies,
        Map<Integer, Long> movingMs,
        long logBytes,
        long freeDiskBytes) {
    private static final long STALLED_MOVE_MS = 30_000;

    /** Whether a controller that holds the shard is known to have caught up with a leader that has a quorum. */
    public boolean serves(int controller, int shard) {
        Map<Integer, List<Integer>> itsOwn = stopped.get(controller);
        return itsOwn != null && !itsOwn.containsKey(shard);
    }

    /** Whether that holds for any reachable controller. */
    public boolean isServed(int shard, Placement placement) {
        return placement.replicas().stream().anyMatch(id -> serves(id, shard));
    }

    /** The members without which some reachable replica of the shard cannot take part. */
    public List<Integer> awaited(int shard) {
        return stopped.values().stream()
                .flatMap(itsOwn -> itsOwn.getOrDefault(shard, List.of()).stream())
                .distinct()
                .sorted()
                .toList();
    }

    public boolean isStalled(int shard) {
        return movingMs.getOrDefault(shard, 0L) >= STALLED_MOVE_MS;
    }

    /**
     * A shard that only {@link Cluster#recover} can start again, or with no survivor only a restore.
     *
     * @param survivors the replicas that are neither empty nor gone
     */
    public record LostCopies(List<Integer> empty, List<Integer> survivors) {}

    /**
     * One replica.
     *
     * @param awaited the members without whose word it cannot take part
     * @param empty whether it has no data, and so no vote, and no leader to copy from
     */
    public record Shard(
            int shard,
            long term,
            int leader,
            boolean served,
            long commitIndex,
            long lastIndex,
            List<Integer> awaited,
            boolean empty) {}
}
