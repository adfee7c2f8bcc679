package tv.tiercast.replication.directory;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Member;
import tv.tiercast.replication.Placement;
import tv.tiercast.replication.Replica;
import tv.tiercast.replication.wire.DirectoryState;
import tv.tiercast.runtime.BadInputException;

/** A change to the directory. It is made again on a newer directory if another change got in first. */
public interface Edit {
    int MAX_MEMBERS = 64;
    int MAX_SETTINGS_BYTES = Replica.MAX_ENTRY_BYTES - (1 << 20);

    /** Changes {@code next}, which starts equal to {@code now}; or leaves it, or throws {@link BadInputException}. */
    void apply(Directory now, DirectoryState.Builder next);

    static Edit settings(long expectedVersion, ByteString settings) {
        return (now, next) -> {
            if (settings.size() > MAX_SETTINGS_BYTES) {
                throw new BadInputException(
                        "the settings take " + settings.size() + " bytes; the limit is " + MAX_SETTINGS_BYTES);
            }
            if (now.settingsVersion() == expectedVersion) {
                next.setSettings(settings).setSettingsVersion(expectedVersion + 1);
            }
        };
    }

    /** For a member that is listed already, this changes only its zone, if one is named. */
    static Edit add(Member member) {
        return (now, next) -> {
            Optional<Member> listed = now.member(member.id())
                    .filter(same -> same.inZone(member.zone()).equals(member));
            if (listed.isPresent() && !now.gone().contains(member.id())) {
                if (!member.zone().isEmpty()) {
                    next.setMembers(now.members().indexOf(listed.get()), Directories.encode(member));
                }
                return;
            }
            for (Member other : now.members()) {
                if (other.id() == member.id()) {
                    throw new BadInputException("there is already a controller " + member.id());
                }
                if (other.peerAddress().equals(member.peerAddress())
                        && !now.gone().contains(other.id())) {
                    throw new BadInputException("controller " + other.id() + " already has " + member.peerAddress());
                }
            }
            if (now.members().size() == MAX_MEMBERS) {
                throw new BadInputException("a cluster has at most " + MAX_MEMBERS + " controllers");
            }
            next.addMembers(Directories.encode(member));
        };
    }

    /** Adds a member to a running cluster. A restore uses {@link #add}, as it must take any list that a backup holds. */
    static Edit admit(Member member) {
        return (now, next) -> {
            add(member).apply(now, next);
            now.members().stream()
                    .filter(other -> other.id() != member.id() && !now.gone().contains(other.id()))
                    .forEach(other -> Member.requireOwnPorts(List.of(other, member)));
            // It would pass for a zone of its own, and so might get a second replica of its data centre's shards.
            if (member.zone().isEmpty()
                    && now.member(member.id()).isEmpty()
                    && now.members().stream().anyMatch(other -> !other.zone().isEmpty())) {
                throw new BadInputException(
                        "this cluster's controllers have zones, so name the new one's too, as in ZONE="
                                + member.peerAddress());
            }
        };
    }

    static Edit drain(int id, boolean draining) {
        return (now, next) -> {
            requireMember(now, id);
            if (!draining) {
                next.clearDraining().addAllDraining(without(now.draining(), id));
            } else if (now.isActive(id)) {
                long others = now.members().stream()
                        .filter(member -> member.id() != id && now.isActive(member.id()))
                        .count();
                if (others < Balancer.REPLICAS && heldBy(now, id) > 0) {
                    throw new BadInputException("draining controller " + id + " would leave " + others
                            + " for shards that need " + Balancer.REPLICAS + "; add a controller first");
                }
                next.addDraining(id);
            }
        };
    }

    static Edit gone(int id) {
        return (now, next) -> {
            requireMajorityWithout(now, List.of(id));
            if (!now.gone().contains(id)) {
                next.addGone(id);
            }
        };
    }

    /** Members that are declared gone never vote again, so too many would stop a shard for ever. */
    static void requireMajorityWithout(Directory now, List<Integer> ids) {
        ids.forEach(id -> requireMember(now, id));
        for (int shard = Cluster.NO_SHARD; shard < now.shardCount(); shard++) {
            // A newcomer may have no vote yet.
            for (List<Integer> replicas :
                    List.of(now.placement(shard).staying(), now.placement(shard).beforeMove())) {
                long left = replicas.stream()
                        .filter(id -> !ids.contains(id) && !now.gone().contains(id))
                        .count();
                if (left <= replicas.size() / 2) {
                    throw new BadInputException(
                            "without controllers " + ids + ", too few of the replicas " + replicas
                                    + " would be left to decide anything; bring one back, or restore the cluster from a backup");
                }
            }
        }
    }

    static Edit remove(int id) {
        return (now, next) -> {
            requireMember(now, id);
            if (heldBy(now, id) > 0) {
                throw new BadInputException("controller " + id + " still holds " + heldBy(now, id)
                        + " replicas; drain it, or declare it gone, and wait until they have moved");
            }
            long others = now.members().stream()
                    .filter(member -> member.id() != id && !now.gone().contains(member.id()))
                    .count();
            boolean spare = now.draining().contains(id) && !now.gone().contains(id);
            if (spare && !now.gone().isEmpty() && others < Balancer.REPLICAS) {
                throw new BadInputException("removing controller " + id + " would leave " + others
                        + " for shards that need " + Balancer.REPLICAS + "; undo its drain, or add a controller first");
            }
            next.removeMembers(now.members().indexOf(now.member(id).orElseThrow()));
            next.clearDraining().addAllDraining(without(now.draining(), id));
            next.clearGone().addAllGone(without(now.gone(), id));
        };
    }

    /** Replaces a shard's placement, unless it has changed meanwhile. */
    static Edit place(int shard, Placement expected, Placement placement) {
        return (now, next) -> {
            if (!now.placement(shard).equals(expected)) {
                return;
            }
            DirectoryState.Replicas replicas = Directories.encode(placement);
            if (shard == Cluster.NO_SHARD) {
                next.setKeepers(replicas);
            } else {
                next.setShards(shard, replicas);
            }
        };
    }

    /** Ends a move: the newcomer takes the leaver's place in the line of succession. */
    static Edit finishMove(int shard, Placement moving) {
        List<Integer> replicas = new ArrayList<>(moving.replicas());
        int newcomer = replicas.remove(replicas.size() - 1);
        replicas.replaceAll(id -> id == moving.leaving() ? newcomer : id);
        return place(shard, moving, new Placement(replicas, Replica.NOBODY));
    }

    private static void requireMember(Directory now, int id) {
        if (now.member(id).isEmpty()) {
            throw new BadInputException("there is no controller " + id);
        }
    }

    private static long heldBy(Directory now, int id) {
        return IntStream.range(Cluster.NO_SHARD, now.shardCount())
                .filter(shard -> now.placement(shard).replicas().contains(id))
                .count();
    }

    private static List<Integer> without(List<Integer> ids, int id) {
        return ids.stream().filter(other -> other != id).toList();
    }
}
