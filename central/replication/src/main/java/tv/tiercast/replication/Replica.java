package tv.tiercast.replication;

import com.google.protobuf.ByteString;
import tv.tiercast.runtime.Loop;

/** This controller's copy of one shard. Use it on its {@link #loop}. */
public interface Replica {
    /** In place of a controller's id. */
    int NOBODY = -1;

    /** The largest entry or snapshot chunk. */
    int MAX_ENTRY_BYTES = 8 << 20;

    int shard();

    /** Shared with a few other shards. */
    Loop loop();

    long term();

    /** The controller believed to lead, or {@link #NOBODY}. */
    int leader();

    /** Whether this replica leads and has applied everything that was committed before its term. */
    boolean ready();

    /** Whether it has caught up and either leads with a quorum or is in touch with a leader that does. */
    boolean served();

    /**
     * Appends an entry. Entries are applied in the order proposed, and never inside this call. While
     * the replica stays {@link #ready} every entry is applied. After {@link ShardMachine#onRoleChange}
     * finds it not ready, the fate of those still open is unknown: each is applied before the next
     * leader is ready, or never.
     *
     * @return false, with no effect, if the replica is not ready
     */
    boolean propose(ByteString entry);

    /** The same, but cheaper: the other replicas may apply the entry up to 20 ms after this one. */
    default boolean proposeQuietly(ByteString entry) {
        return propose(entry);
    }

    /** Whether the machine is still being built from a snapshot or the log, so that its state is of use to nobody. */
    default boolean isBehind() {
        return false;
    }

    /** For a leader: how long the quickest majority's disks took for their last syncs. */
    default long quorumSyncMs() {
        return 0;
    }

    /** For a follower: what waits on its link to the leader. Its answers and its votes wait behind that. */
    default long bytesWaitingForLeader() {
        return 0;
    }

    /** Viewers are waiting for the leader. For the next moments it is replaced after a shorter silence than usual. */
    default void watchLeaderClosely() {}
}
