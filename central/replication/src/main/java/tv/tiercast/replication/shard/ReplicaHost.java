package tv.tiercast.replication.shard;

import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Placement;
import tv.tiercast.replication.mesh.PeerMeasurements;
import tv.tiercast.replication.mesh.PeerPulse;
import tv.tiercast.replication.wire.PeerMessage;

/** What a replica needs from the controller that it runs in. Any loop may call it. */
public interface ReplicaHost {
    int self();

    /** The newest that this controller has. */
    Directory directory();

    /** Whether no peer has announced a newer directory. */
    boolean hasNewestDirectory();

    /** Whether the directory has been compared with those of other controllers since the start. */
    boolean hasCheckedDirectory();

    boolean isUp(int member);

    /** Whether the member has been down for long enough to be shut out. */
    boolean isAbsent(int member);

    PeerMeasurements measurements();

    PeerPulse pulseOf(int peer);

    /** For the next moments, a shorter silence counts as being down. */
    void watchPeersClosely();

    /** Whether the operator has given the member up, even if the directory does not say so yet. */
    boolean isGone(int member);

    void send(int to, PeerMessage message);

    long queuedBytes(int to, int shard);

    /** The shard's members are now those that stay in this placement. */
    void onMoved(int shard, Placement placement);
}
