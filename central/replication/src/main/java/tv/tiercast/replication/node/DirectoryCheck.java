package tv.tiercast.replication.node;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Member;
import tv.tiercast.runtime.Address;

/**
 * The directory on a disk may be as old as the rest of it, and name the wrong controllers. So every start compares it with
 * those of the members and of the given peers. One of them will do, since each replica goes on to ask its fellows. A replica
 * with no fellow has nobody to ask, so then it takes them all. The control loop writes; any loop reads.
 */
final class DirectoryCheck {
    private final int self;
    private final List<Address> peers;
    private final Roster roster;
    private final Set<Address> compared = new HashSet<>();
    private volatile List<Address> awaited = List.of();
    private volatile boolean done;

    DirectoryCheck(int self, List<Address> peers, Roster roster) {
        this.self = self;
        this.peers = peers;
        this.roster = roster;
    }

    boolean isDone() {
        return done;
    }

    List<Address> awaited() {
        return awaited;
    }

    /** The given peers that the directory does not list, and that are therefore not dialled as members. */
    List<Address> seeds() {
        List<Address> listed =
                roster.directory().members().stream().map(Member::peerAddress).toList();
        return peers.stream().filter(peer -> !listed.contains(peer)).distinct().toList();
    }

    /** The controller at that address has nothing newer. */
    void onCompared(Address peer) {
        compared.add(peer);
    }

    boolean hasCompared(Address peer) {
        return compared.contains(peer);
    }

    void review() {
        Directory directory = roster.directory();
        if (done || directory.version() == 0) {
            return;
        }
        // A restore speaks only for the folder as it wrote it. Later, those addresses may have controllers again.
        List<String> leftOut = directory.version() == 1 ? roster.state().getFormerPeersList() : List.of();
        List<Address> left = Stream.concat(
                        seeds().stream().filter(seed -> !leftOut.contains(seed.toString())),
                        directory.members().stream()
                                .filter(member -> member.id() != self && !roster.isGone(member.id()))
                                .map(Member::peerAddress))
                .filter(peer -> !compared.contains(peer))
                .toList();
        boolean alone = IntStream.range(Cluster.NO_SHARD, directory.shardCount())
                .anyMatch(shard -> directory.placement(shard).replicas().equals(List.of(self)));
        done = alone ? left.isEmpty() && roster.hasNewestDirectory() : !compared.isEmpty();
        awaited = done ? List.of() : left;
    }
}
