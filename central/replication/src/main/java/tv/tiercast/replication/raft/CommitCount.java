package tv.tiercast.replication.raft;

import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import tv.tiercast.replication.Replica;
import tv.tiercast.replication.wire.PeerMessage;

/**
 * Feeds MicroRaft's count of copies so that an entry commits only on a majority's disks. Of four voters MicroRaft is content
 * with two, which need not overlap a majority of the three that follow. So with four, a follower's acknowledgement waits
 * until the leader's disk has the entry, and the leader's copy is counted only once two followers have it too.
 */
final class CommitCount {
    private final RaftNodeImpl node;
    private final RaftState state;
    private final List<Map.Entry<Integer, PeerMessage>> earlyAcks = new ArrayList<>();
    private int durableTerm;
    private long durableIndex;
    private int soleFellow = Replica.NOBODY;

    CommitCount(RaftNodeImpl node) {
        this.node = node;
        this.state = node.state();
    }

    void relyOn(int fellow) {
        soleFellow = fellow;
    }

    /** Whether the acknowledgement may be counted now. If not, {@link #onDurable} hands it back. */
    boolean admit(int from, PeerMessage ack) {
        boolean early = hasEvenVoters() && ack.getAppendAck().getDurable() > Math.max(ownIndex(), state.commitIndex());
        if (early) {
            earlyAcks.add(Map.entry(from, ack));
        }
        return !early;
    }

    /** What the follower has acknowledged may no longer be true. */
    void forget(int id) {
        earlyAcks.removeIf(ack -> ack.getKey() == id);
    }

    /** The leader's own log is durable up to this index. Returns the acknowledgements that had to wait. */
    List<Map.Entry<Integer, PeerMessage>> onDurable(int term, long index) {
        if (term == state.term() && index > ownIndex()) {
            durableTerm = term;
            durableIndex = index;
        }
        List<Map.Entry<Integer, PeerMessage>> waited = List.copyOf(earlyAcks);
        earlyAcks.clear();
        return waited;
    }

    /** Counts as much of the leader's own log as may be counted. MicroRaft never takes that back. */
    void countOwnLog() {
        LeaderState leader = state.leaderState();
        if (leader == null) {
            return;
        }
        long index = ownIndex();
        if (hasEvenVoters() && soleFellow != Replica.NOBODY) {
            index = Math.min(
                    index, leader.getFollowerState(Model.endpoint(soleFellow)).matchIndex());
            // While a promotion is uncommitted MicroRaft wants three copies, so the pair's are credited to the others
            // too.
            for (RaftEndpoint voter : state.remoteVotingMembers()) {
                FollowerState follower = leader.getFollowerState(voter);
                follower.matchIndex(Math.max(follower.matchIndex(), index));
            }
            node.tryAdvanceCommitIndex();
        } else if (hasEvenVoters()) {
            long[] matches = leader.matchIndices(state.remoteVotingMembers());
            Arrays.sort(matches);
            index = Math.min(index, matches[matches.length - state.votingMemberCount() / 2]);
        }
        if (index > leader.flushedLogIndex()) {
            leader.flushedLogIndex(index);
            node.tryAdvanceCommitIndex();
        }
    }

    private long ownIndex() {
        return durableTerm == state.term() ? durableIndex : 0;
    }

    /** As of the last entry, so also while the promotion that makes them even is uncommitted. Two need both anyway. */
    private boolean hasEvenVoters() {
        return state.votingMemberCount() > 2 && state.votingMemberCount() % 2 == 0;
    }
}
