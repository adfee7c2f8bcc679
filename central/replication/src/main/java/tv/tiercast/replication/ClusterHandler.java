package tv.tiercast.replication;

import com.google.protobuf.ByteString;
import java.util.List;

/** The layer above replication. */
public interface ClusterHandler {
    /** Called on {@link Cluster#loop} while the log is being read, with what will probably be the first directory. */
    default void prepareFor(Directory stored) {}

    /** Called on {@link Cluster#loop} with the first directory, before any shard opens, and each later one. */
    void onDirectory(Directory directory);

    /** Called on the replica's loop when a shard opens here. The machine starts empty. */
    ShardMachine openShard(Replica replica);

    /** Called once, on {@link Cluster#loop}, when the shards found on disk have their state. Until then cores are scarce. */
    default void onLoaded() {}

    /** Called on {@link Cluster#loop}, after the first directory, when {@link Cluster#recoveryMark} has risen. */
    default void onRecovery() {}

    /**
     * Whether a running controller's replica of a shard may begin to move now. It is asked on {@link Cluster#loop}, several
     * times a second until it agrees, which it must do in the end.
     */
    default boolean mayLeave(int shard, int leaving, List<Integer> staying) {
        return true;
    }

    /** Receives what {@link Cluster#send} sent, on {@link Cluster#loopOf} that shard. */
    void onMessage(int from, int shard, ByteString message);
}
