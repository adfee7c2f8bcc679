package tv.tiercast.replication.raft;

import static java.util.Objects.requireNonNull;

import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tv.tiercast.replication.wire.Append;
import tv.tiercast.replication.wire.AppendReject;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.replication.wire.Position;

/** A leader's view of how far each log has come. Every method does nothing unless this replica leads. */
public final class Followers {
    private final RaftNodeImpl node;
    private final RaftState state;
    private final MemoryLog log;
    private final CommitCount count;
    /** The last entry sent to each follower that has refused nothing since. */
    private final Map<Integer, Long> sentThrough = new HashMap<>();

    Followers(RaftNodeImpl node, MemoryLog log) {
        this.node = node;
        this.state = node.state();
        this.log = log;
        this.count = new CommitCount(node);
    }

    /** Whether an append or a snapshot awaits its answer. */
    public boolean isAwaited(int id) {
        FollowerState follower = find(id);
        return follower != null && follower.isRequestBackoffSet();
    }

    void relyOn(int fellow) {
        count.relyOn(fellow);
    }

    /** Sends what the follower lacks, if only the commit index. */
    public void update(int id) {
        if (find(id) != null) {
            node.sendAppendEntriesRequest(Model.endpoint(id));
        }
    }

    /**
     * Sends the newest entry to a follower that has been sent all before it. MicroRaft would wait for the answer to those,
     * which takes the follower a sync, and the entry would then miss the next sync too.
     */
    public void sendAhead(int id) {
        FollowerState follower = find(id);
        long newest = log.last().getIndex();
        if (follower != null && follower.matchIndex() > 0 && sentThrough.getOrDefault(id, 0L) == newest - 1) {
            resume(id, follower.matchIndex(), newest);
        }
    }

    boolean wasSentAll(int id) {
        return find(id) != null
                && sentThrough.getOrDefault(id, 0L) == log.last().getIndex();
    }

    void onSent(int id, Append append) {
        sentThrough.put(id, append.getPrevious().getIndex() + append.getEntriesCount());
    }

    /** From now on nothing is committed on what the follower has acknowledged so far. */
    public void forget(int id) {
        count.forget(id);
        FollowerState follower = find(id);
        if (follower != null) {
            follower.matchIndex(0);
        }
    }

    /** Forgets how far the follower had come, and finds out afresh. */
    public void probe(int id) {
        count.forget(id);
        resume(id, 0, log.last().getIndex() + 1);
    }

    /**
     * Sends a new leader's entries at once to the follower whose vote has said where its log ends. MicroRaft would spend a
     * round trip on an empty append first, as it does for any follower with no match.
     */
    void sendAfter(int id, Position last) {
        long mayMatch = log.lastNotAfter(last).getIndex();
        // A match that is no higher than the commit index can commit nothing, even if it is wrong.
        resume(id, Math.min(mayMatch, state.commitIndex()), mayMatch + 1);
    }

    /** The leader's own log is durable up to this index. */
    public void onDurable(int term, long index) {
        count.onDurable(term, index).forEach(ack -> onAck(ack.getKey(), ack.getValue()));
        count.countOwnLog();
    }

    /** MicroRaft steps back one entry per round trip, and never behind what it was once told. */
    void onReject(int id, AppendReject reject) {
        sentThrough.remove(id);
        FollowerState follower = find(id);
        if (follower != null && follower.responseReceived(reject.getFlow(), 0)) {
            long mayMatch = log.lastNotAfter(reject.getHint()).getIndex();
            resume(id, 0, mayMatch + 1);
        }
    }

    void onAck(int id, PeerMessage ack) {
        if (find(id) == null || ack.getTerm() != state.term() || !count.admit(id, ack)) {
            return;
        }
        if (ack.getAppendAck().getFlow() == Messages.SNAPSHOT_FLOW) {
            requireNonNull(find(id)).resetRequestBackoff();
        }
        node.handle(Messages.decode(id, ack));
        count.countOwnLog();
        // After an acknowledgement that tells it nothing new, MicroRaft would wait for its next heartbeat.
        FollowerState follower = find(id);
        if (follower != null && follower.matchIndex() < log.last().getIndex()) {
            update(id);
        }
    }

    private void resume(int id, long matchIndex, long nextIndex) {
        FollowerState follower = find(id);
        if (follower != null) {
            follower.matchIndex(matchIndex);
            follower.nextIndex(nextIndex);
            follower.resetRequestBackoff();
            update(id);
        }
    }

    private @Nullable FollowerState find(int id) {
        LeaderState leader = state.leaderState();
        RaftEndpoint endpoint = Model.endpoint(id);
        return leader == null ? null : leader.getFollowerStateOrNull(endpoint);
    }
}
