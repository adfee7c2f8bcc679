package tv.tiercast.replication.store;

import com.google.protobuf.ByteString;
import java.util.List;
import tv.tiercast.replication.wire.Checkpoint;

/** What a disk holds of a shard: its checkpoint, brought up to date from the log, and the machine's chunks. */
public record StoredShard(Checkpoint checkpoint, List<ByteString> chunks) {
    public static final StoredShard EMPTY = new StoredShard(Checkpoint.getDefaultInstance(), List.of());
}
