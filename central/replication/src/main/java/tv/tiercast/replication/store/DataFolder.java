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
import tv.tiercast.runtime.Document;
import tv.tiercast.storage.SnapshotFile;

/** The snapshot files of a controller's folder. Every call blocks. */
public record DataFolder(Disk disk) {
    private static final String DIRECTORY = "directory";
    private static final String DIRECTORY_DIFFERENCE = "directory-difference";
    private static final String KEEPERS = "keepers.snapshot";
    private static final Pattern SHARD = Pattern.compile("shard-(\\d{1,4})\\.snapshot");

    public Optional<DirectoryFile> readDirectory() throws IOException {
        Optional<ByteString> whole = read(DIRECTORY);
        if (whole.isEmpty()) {
            return Optional.empty();
        }
        // A crash may have left the difference from an earlier whole one.
        Optional<Document> newer = read(DIRECTORY_DIFFERENCE).flatMap(new Document(whole.get())::apply);
        return Optional.of(DirectoryFile.parseFrom(newer.map(Document::bytes).orElse(whole.get())));
    }

    /** Takes an encoded {@link DirectoryFile}. */
    public void writeDirectory(ByteString file) throws IOException {
        SnapshotFile.writeGuarded(disk, DIRECTORY, List.of(file.asReadOnlyByteBuffer()));
        delete(DIRECTORY_DIFFERENCE);
    }

    void writeDirectoryDifference(ByteString difference) throws IOException {
        SnapshotFile.write(disk, DIRECTORY_DIFFERENCE, List.of(difference.asReadOnlyByteBuffer()));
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
        delete(nameOf(shard));
    }

    void setShardAside(int shard) throws IOException {
        disk.rename(nameOf(shard), nameOf(shard) + ".damaged");
        disk.syncFolder();
    }

    private Optional<ByteString> read(String name) throws IOException {
        return SnapshotFile.read(disk, name).map(chunks -> UnsafeByteOperations.unsafeWrap(chunks.get(0)));
    }

    private void delete(String name) throws IOException {
        if (disk.list().contains(name)) {
            disk.delete(name);
            disk.syncFolder();
        }
    }

    private static String nameOf(int shard) {
        return shard == Cluster.NO_SHARD ? KEEPERS : "shard-" + shard + ".snapshot";
    }
}
