package tv.tiercast.replication.node;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.zip.CRC32C;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.Member;
import tv.tiercast.replication.Placement;
import tv.tiercast.replication.Replica;
import tv.tiercast.replication.directory.Balancer;
import tv.tiercast.replication.directory.Directories;
import tv.tiercast.replication.directory.Edit;
import tv.tiercast.replication.raft.Positions;
import tv.tiercast.replication.store.DataFolder;
import tv.tiercast.replication.store.StoredShard;
import tv.tiercast.replication.wire.Checkpoint;
import tv.tiercast.replication.wire.DirectoryFile;
import tv.tiercast.replication.wire.DirectoryState;
import tv.tiercast.replication.wire.Members;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;

/** Writes a founder's folder: each of its shards as a snapshot at the first index, then the directory. */
public final class Founding {
    private static final int MAX_SHARDS = 1_024;

    private Founding() {}

    /**
     * Prepares one founding member's folder, which must be empty. Every founder's folder is prepared
     * with the same members, shard count and settings. The folder stays locked until the platform closes.
     */
    public static void create(
            Platform platform, Path path, int id, List<Member> members, int shards, ByteString settings) {
        create(platform, path, id, members, List.of(), settings, Collections.nCopies(Math.max(0, shards), List.of()));
    }

    /**
     * The same, with each shard starting from the given snapshot chunks, as from a backup.
     *
     * @param formerPeers the peer addresses of controllers that are left out, for which the first start is not to wait
     */
    public static void create(
            Platform platform,
            Path path,
            int id,
            List<Member> members,
            List<String> formerPeers,
            ByteString settings,
            List<List<ByteString>> shards) {
        if (members.stream().noneMatch(member -> member.id() == id)) {
            throw new BadInputException("controller " + id + " is not among the cluster's members");
        }
        if (shards.isEmpty() || shards.size() > MAX_SHARDS) {
            throw new BadInputException("a cluster has from 1 to " + MAX_SHARDS + " shards");
        }
        DirectoryState directory = firstDirectory(members, formerPeers, settings, shards);
        DataFolder folder = new DataFolder(platform.disk(path));
        try {
            if (!folder.disk().list().isEmpty()) {
                throw new BadInputException(path + " is not empty; a cluster is created only in an empty folder");
            }
            writeIfHeld(folder, id, Cluster.NO_SHARD, directory.getKeepers(), List.of(directory.toByteString()));
            for (int shard = 0; shard < shards.size(); shard++) {
                writeIfHeld(folder, id, shard, directory.getShards(shard), shards.get(shard));
            }
            folder.writeDirectory(DirectoryFile.newBuilder()
                    .setMember(id)
                    .setDirectory(directory)
                    .build()
                    .toByteString());
        } catch (IOException e) {
            throw new OperationFailedException("cannot write to " + path + ": " + e.getMessage(), e);
        }
    }

    private static DirectoryState firstDirectory(
            List<Member> members, List<String> formerPeers, ByteString settings, List<List<ByteString>> shards) {
        DirectoryState.Builder first =
                DirectoryState.newBuilder().setVersion(1).addAllFormerPeers(new TreeSet<>(formerPeers));
        for (Member member :
                members.stream().sorted(Comparator.comparingInt(Member::id)).toList()) {
            Edit.add(member).apply(Directories.view(first.build()), first);
        }
        Edit.settings(0, settings).apply(Directories.view(first.build()), first);
        List<Member> listed = Directories.view(first.build()).members();
        first.setKeepers(Directories.encode(new Placement(Balancer.firstPlacement(listed, 0), Replica.NOBODY)));
        for (int shard = 0; shard < shards.size(); shard++) {
            first.addShards(Directories.encode(new Placement(Balancer.firstPlacement(listed, shard), Replica.NOBODY)));
        }
        // Founders that were given different inputs get different ids, and so refuse each other.
        CRC32C crc = new CRC32C();
        crc.update(first.build().toByteArray());
        shards.forEach(chunks -> chunks.forEach(chunk -> crc.update(chunk.asReadOnlyByteBuffer())));
        return first.setCluster(1L << Integer.SIZE | crc.getValue()).build();
    }

    private static void writeIfHeld(
            DataFolder folder, int id, int shard, DirectoryState.Replicas replicas, List<ByteString> chunks)
            throws IOException {
        List<Integer> ids = replicas.getIdsList();
        if (ids.contains(id)) {
            Checkpoint first = Checkpoint.newBuilder()
                    .setApplied(Positions.of(1, 1))
                    .setTerm(1)
                    .setMembers(Members.newBuilder().setIndex(1).addAllAll(ids).addAllVoters(ids))
                    .build();
            folder.writeShard(shard, new StoredShard(first, chunks));
        }
    }
}
