package tv.tiercast.replication;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;

/**
 * One controller's part in the cluster. Any thread may call it, and closing the platform stops it.
 * Futures complete on {@link #loop}, within a few seconds; they fail with {@link BadInputException}
 * if the change is refused and {@link OperationFailedException} if its outcome is unknown.
 */
public interface Cluster {
    int DEFAULT_SHARDS = 12;

    /** In place of a shard's number: the node as a whole. */
    int NO_SHARD = -1;

    /** No handler is called before this. */
    void start(ClusterHandler handler);

    int id();

    /** The loop for the directory and other work that belongs to no shard. */
    Loop loop();

    /** The loop that runs this shard if it is, or comes, here; {@link #loop} for {@link #NO_SHARD}. */
    Loop loopOf(int shard);

    /** Sends a message to another controller, in order but with no promise of delivery. */
    void send(int to, int shard, ByteString message);

    /**
     * Completes with true once the handler has been given every directory that was committed before this call, or with
     * false if the keepers cannot confirm that. It costs one commit, which all callers of the moment share.
     */
    CompletableFuture<Boolean> confirm();

    /** Replaces the settings if they are still at that version and no recovery comes first, and tells whether it did. */
    CompletableFuture<Boolean> updateSettings(long expectedVersion, ByteString settings);

    /** Lists a new controller. Shards move to it once it has started, with an empty folder and peers. */
    CompletableFuture<Directory> add(Member member);

    /** Starts moving a controller's shards elsewhere, or with {@code false} undoes that. */
    CompletableFuture<Directory> drain(int id, boolean draining);

    /**
     * Gives up an unreachable controller for good. The start-up rule stops waiting for it at once, even
     * without a quorum; it is never listened to again, and its shards move as soon as there is room.
     */
    CompletableFuture<Directory> declareGone(int id);

    /**
     * Lets the empty replicas of each shard with {@link ClusterStatus#lostCopies} elect a survivor, and tells whether there
     * was such a shard. Entries that only they had are lost. It needs no quorum, and may be repeated until they serve.
     *
     * @param mark opaque to replication. No empty replica votes before this is on its disk, and all controllers pass it on.
     */
    boolean recover(long mark);

    /** The highest mark of any recovery that this controller has heard of, in this run or an earlier one; 0: none. */
    long recoveryMark();

    /** The peer addresses of the members that are gone, and of the controllers that the cluster was created without. */
    List<String> formerPeers();

    /** Forgets a controller that holds no shard. */
    CompletableFuture<Directory> remove(int id);

    ClusterStatus status();

    /** Whether the member is among the status's reachable ones. It is quick. */
    boolean isInTouchWith(int member);

    /** Whether the directory has been compared with those of other controllers since the start. Until then it may be old. */
    boolean hasCheckedDirectory();

    /** The peer addresses from which that comparison still awaits an answer. */
    List<Address> awaitedPeers();

    /** Whether a write has been under way for seconds. Until it ends, this controller neither leads nor counts as serving. */
    boolean hasHungDisk();

    /** The time since its disk last finished a write. It makes one at least every second. */
    long diskSilentMs();

    /** Whether this controller has all the shards, and passes none on because it was not given another member as a peer. */
    boolean needsPeerToGrow();
}
