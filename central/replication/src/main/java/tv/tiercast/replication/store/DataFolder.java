package tv.tiercast.replication.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.wire.Checkpoint;
import tv.tiercast.replication.wire.DirectoryFile;
import tv.tiercast.runtime.Disk;
import tv.tiercast.storage.SnapshotFile;

/** The snapshot files of a controller's folder. Every call blocks. */
public record DataFolder(Disk disk) {
    private static final String DIRECTORY = "directory";
    private static final String KEEPERS = "keepers.snapshot";
    private static final Pattern SHARD = Pattern.compile("shard-(\\d{1,4})\\.snapshot");

    public Optional<DirectoryFile> readDirectory() throws IOException {
        Optional<List<byte[]>> chunks = SnapshotFile.read(disk, DIRECTORY);
        return chunks.isEmpty()
                ? Optional.empty()
                : Optional.of(DirectoryFile.parseFrom(chunks.get().get(0)));
    }

    public void writeDirectory(DirectoryFile file) throws IOException {
        SnapshotFile.write(disk, DIRECTORY, List.of(ByteBuffer.wrap(file.toByteArray())));
    }

    public void writeShard(int shard, StoredShard stored) throws IOException {
        List<ByteBuffer> chunks = new ArrayList<>();
        chunks.add(ByteBuffer.wrap(stored.checkpoint().toByteArray()));
        stored.chunks().forEach(chunk -> chunks.add(chunk.asReadOnlyByteBuffer()));
        SnapshotFile.write(disk, nameOf(shard), chunks);
    }

    List<Integer> shards() throws IOException {
        List<Integer> shards = new ArrayList<>();
        for (String name : disk.list()) {
            Matcher shard = SHARD.matcher(name);
            if (shard.matches()) {
                shards.add(Integer.parseInt(shard.group(1)));
            } else if (name.equals(KEEPERS)) {
                shards.add(Cluster.NO_SHARD);
            }
        }
        return shards;
    }

    StoredShard readShard(int shard) throws IOException {
        List<ByteBuffer> file = SnapshotFile.map(disk, nameOf(shard)).orElseThrow();
        List<ByteString> chunks =
                file.stream().skip(1).map(UnsafeByteOperations::unsafeWrap).toList();
        return new StoredShard(Checkpoint.parseFrom(file.get(0)), chunks);
    }

    void deleteShard(int shard) throws IOException {
        if (disk.list().contains(nameOf(shard))) {
            disk.delete(nameOf(shard));
            disk.syncFolder();
        }
    }

    void setShardAside(int shard) throws IOException {
        disk.rename(nameOf(shard), nameOf(shard) + ".damaged");
        disk.syncFolder();
    }

    private static String nameOf(int shard) {
        return shard == Cluster.NO_SHARD ? KEEPERS : "shard-" + shard + ".snapshot";
    }
}
