package tv.tiercast.replication.shard;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tv.tiercast.replication.ShardMachine;
import tv.tiercast.replication.wire.Checkpoint;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.replication.wire.SnapshotPart;

/** Streams a fresh snapshot straight from the leader's machine, and gathers it at the follower. */
final class SnapshotTransfer {
    private static final long MAX_QUEUED_BYTES = 256 << 10;

    private final List<ByteString> chunks = new ArrayList<>();
    private @Nullable PeerMessage previous;

    static ChunkPump send(ReplicaContext shard, int to, ShardMachine machine) {
        Checkpoint now = shard.raft.checkpoint();
        SnapshotPart.Builder part =
                SnapshotPart.newBuilder().setApplied(now.getApplied()).setMembers(now.getMembers());
        return new ChunkPump(
                shard.loop,
                machine,
                () -> shard.host.queuedBytes(to, shard.number) < MAX_QUEUED_BYTES,
                (some, last) -> {
                    part.clearChunks().addAllChunks(some).setLast(last);
                    shard.send(to, PeerMessage.newBuilder().setSnapshotPart(part));
                    part.setNumber(part.getNumber() + 1);
                });
    }

    /** Takes a part, and returns the whole once the last has come with none missing. */
    Optional<List<ByteString>> gather(PeerMessage message) {
        SnapshotPart part = message.getSnapshotPart();
        boolean continues = previous != null
                && previous.getTerm() == message.getTerm()
                && previous.getSnapshotPart().getApplied().equals(part.getApplied())
                && previous.getSnapshotPart().getNumber() + 1 == part.getNumber();
        if (!continues) {
            forget();
            if (part.getNumber() != 0) {
                return Optional.empty();
            }
        }
        previous = message;
        chunks.addAll(part.getChunksList());
        if (!part.getLast()) {
            return Optional.empty();
        }
        List<ByteString> whole = List.copyOf(chunks);
        forget();
        return Optional.of(whole);
    }

    private void forget() {
        previous = null;
        chunks.clear();
    }
}
