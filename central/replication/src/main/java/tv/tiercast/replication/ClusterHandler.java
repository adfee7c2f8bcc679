package tv.tiercast.replication;

import com.google.protobuf.ByteString;

/** The layer above replication. */
public interface ClusterHandler {
    /** Called on {@link Cluster#loop} with the first directory, before any shard opens, and each later one. */
    void onDirectory(Directory directory);

    /** Called on the replica's loop when a shard opens here. The machine starts empty. */
    ShardMachine openShard(Replica replica);

    /** Called once, on {@link Cluster#loop}, when the shards found on disk have their state. Until then cores are scarce. */
    default void onLoaded() {}

    /** Called on {@link Cluster#loop}, after the first directory, when {@link Cluster#recoveryMark} has risen. */
    default void onRecovery() {}

    /** Receives what {@link Cluster#send} sent, on {@link Cluster#loopOf} that shard. */
    void onMessage(int from, int shard, ByteString message);
}
