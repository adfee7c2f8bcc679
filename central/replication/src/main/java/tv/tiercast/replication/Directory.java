package tv.tiercast.replication;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;

/**
 * What every controller knows of the cluster. Every controller sees committed directories only, in
 * rising order of version, though it may skip some.
 *
 * @param draining members whose shards are being moved elsewhere
 * @param gone members that the operator has given up for good
 * @param keepers the replicas that keep the directory itself
 * @param shards by shard number; their count never changes
 * @param settingsVersion starts at 1 and rises by one with each update
 * @param settings opaque to replication
 */
public record Directory(
        long version,
        List<Member> members,
        List<Integer> draining,
        List<Integer> gone,
        Placement keepers,
        List<Placement> shards,
        long settingsVersion,
        ByteString settings) {

    public Directory {
        members = List.copyOf(members);
        draining = List.copyOf(draining);
        gone = List.copyOf(gone);
        shards = List.copyOf(shards);
    }

    public int shardCount() {
        return shards.size();
    }

    /** Where a shard lives; for {@link Cluster#NO_SHARD}, the directory. */
    public Placement placement(int shard) {
        return shard == Cluster.NO_SHARD ? keepers : shards.get(shard);
    }

    /** Whether the member may be given shards. */
    public boolean isActive(int id) {
        return member(id).isPresent() && !draining.contains(id) && !gone.contains(id);
    }

    public Optional<Member> member(int id) {
        return members.stream().filter(member -> member.id() == id).findFirst();
    }
}
