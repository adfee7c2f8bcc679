package tv.tiercast.replication;

import java.util.List;

/**
 * Where a shard lives.
 *
 * @param replicas the controllers that hold it: the preferred leader, then its successors in order.
 *     While the shard moves, the last one is the newcomer.
 * @param leaving the replica that will be dropped once the move is done, or {@link Replica#NOBODY}
 * @param reprieved the replica that was leaving until the move was undone, or {@link Replica#NOBODY}
 */
public record Placement(List<Integer> replicas, int leaving, int reprieved) {
    public Placement(List<Integer> replicas, int leaving) {
        this(replicas, leaving, Replica.NOBODY);
    }

    public Placement {
        replicas = List.copyOf(replicas);
    }

    public int preferredLeader() {
        return replicas.get(0);
    }

    /** The replicas that remain once any move is done. */
    public List<Integer> staying() {
        return replicas.stream().filter(id -> id != leaving).toList();
    }

    /** The replicas that held it before any move began. */
    public List<Integer> beforeMove() {
        return moving() ? replicas.subList(0, replicas.size() - 1) : replicas;
    }

    /** Meaningful only while the shard moves. */
    public int newcomer() {
        return replicas.get(replicas.size() - 1);
    }

    /** The same move, turned round so that the newcomer is dropped. */
    public Placement undone() {
        return new Placement(replicas, newcomer(), leaving);
    }

    /** The replicas that hold a moving shard both before and after the move, whether or not it is undone. */
    public List<Integer> bystanders() {
        return replicas.stream()
                .filter(id -> id != newcomer() && id != leaving && id != reprieved)
                .toList();
    }

    public boolean moving() {
        return leaving != Replica.NOBODY;
    }
}
