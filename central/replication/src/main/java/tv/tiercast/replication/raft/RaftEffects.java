package tv.tiercast.replication.raft;

import com.google.protobuf.ByteString;
import tv.tiercast.replication.wire.LogRecord;
import tv.tiercast.replication.wire.PeerMessage;

/** What a {@link RaftCore} asks for during a call. None of these may call back into it. */
public interface RaftEffects {
    /** Queues a record for the disk. */
    void store(LogRecord record);

    /** Sends an append or a request for a vote, which need not wait for the sender's own disk. */
    void send(int to, PeerMessage message);

    /** Sends once everything stored so far is durable. */
    void sendWhenDurable(int to, PeerMessage message);

    /** The follower is behind the entries still in memory. */
    void sendSnapshot(int to);

    void onCommitted(long index, ByteString entry);

    /** The snapshot just given to the core has replaced its log. */
    void onSnapshotInstalled();
}
