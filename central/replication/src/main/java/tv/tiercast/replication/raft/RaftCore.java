package tv.tiercast.replication.raft;

import com.google.protobuf.ByteString;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.statemachine.InternalCommitAware;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.util.List;
import java.util.function.Consumer;
import tv.tiercast.replication.Replica;
import tv.tiercast.replication.wire.Append;
import tv.tiercast.replication.wire.Checkpoint;
import tv.tiercast.replication.wire.Entry;
import tv.tiercast.replication.wire.Entry.MembersChange;
import tv.tiercast.replication.wire.Members;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.replication.wire.Position;

/**
 * MicroRaft as a step machine: messages and commands go in, {@link RaftEffects} come out. The library
 * matches logs, compares them in a vote and applies changes of members. What is synced before what, who may vote and what
 * counts towards a commit are decided in this package and by the caller, through the library's internal state.
 */
@SuppressWarnings("FutureReturnValueIgnored") // the node's state shows every outcome
public final class RaftCore {
    private final int shard;
    private final int self;
    private final RaftEffects effects;
    private final RaftNodeImpl node;
    private final RaftState state;
    private final MemoryLog log;
    private final Followers followers;
    private Position requestedPrevious = Positions.NONE;
    private int soleFellow = Replica.NOBODY;
    private boolean started;

    /** Restores a replica from a checkpoint that holds all its later entries, or from an empty one. */
    public RaftCore(int shard, int self, Checkpoint stored, RaftEffects effects) {
        this.shard = shard;
        this.self = self;
        this.effects = effects;
        node = RaftNodes.build(
                shard, self, stored, new Commits(), new Outbox(), new StoreAdapter(shard, stored.getTerm(), effects));
        state = node.state();
        log = new MemoryLog(state);
        followers = new Followers(node, log);
        if (node.start().isCompletedExceptionally()
                && stored.getLaterList().stream().noneMatch(this::removesSelf)) {
            throw new IllegalStateException("the stored state of shard " + shard + " cannot be restored");
        }
        started = true;
    }

    public int term() {
        return state.term();
    }

    public int leader() {
        RaftEndpoint leader = state.leader();
        return leader == null ? Replica.NOBODY : Model.id(leader);
    }

    public boolean leads() {
        return state.role() == RaftRole.LEADER;
    }

    public boolean isVoter() {
        return state.role() != RaftRole.LEARNER && state.isVotingMember(Model.endpoint(self));
    }

    /** Whether it has applied its own removal from the group, which ends it. */
    public boolean isRemoved() {
        return RaftNodeStatus.isTerminal(node.getStatus());
    }

    public boolean hasVotedFor(int candidate) {
        return Model.endpoint(candidate).equals(state.votedEndpoint());
    }

    public long commitIndex() {
        return state.commitIndex();
    }

    public Position last() {
        return log.last();
    }

    /** As of the last entry, committed or not. */
    public Members members() {
        return Model.members(state.effectiveGroupMembers());
    }

    public Followers followers() {
        return followers;
    }

    /** All that must be stored beside a snapshot taken now. */
    public Checkpoint checkpoint() {
        return Checkpoint.newBuilder()
                .setApplied(log.at(state.lastApplied()))
                .setMembers(Model.members(state.committedGroupMembers()))
                .setTerm(term())
                .addAllLater(log.after(state.lastApplied()))
                .build();
    }

    /** Takes an append, a vote request, an answer to either, or the last part of a snapshot. */
    public void receive(int from, PeerMessage message) {
        if (message.hasAppendAck() || message.hasAppendReject()) {
            learnTerm(message.getTerm());
            if (message.hasAppendAck()) {
                followers.onAck(from, message);
            } else if (message.getTerm() == term()) {
                followers.onReject(from, message.getAppendReject());
            }
            return;
        }
        requestedPrevious = message.getAppend().getPrevious();
        boolean led = leads();
        node.handle(Messages.decode(from, message.hasAppend() ? untilOwnRemoval(message) : message));
        if (from == soleFellow
                && message.getVote().getGranted()
                && message.getTerm() == term()
                && state.role() == RaftRole.CANDIDATE) {
            node.toLeader();
        }
        if (leads() && !led) {
            followers.sendAfter(from, message.getVote().getLast());
        }
    }

    /** Names the one of four voters whose vote and copy are enough beside this replica's own, or nobody. */
    public void relyOn(int fellow) {
        soleFellow = fellow;
        followers.relyOn(fellow);
    }

    /** False if it does not lead, or too many entries are uncommitted. */
    public boolean propose(ByteString entry) {
        return !node.replicate(entry).isCompletedExceptionally();
    }

    /** Tells a voter of the commit index, if it has been sent every entry. MicroRaft would first wait for its answer to those. */
    public void tellCommit(int id) {
        if (followers.wasSentAll(id) && state.isVotingMember(Model.endpoint(id))) {
            Append.Builder notice = Append.newBuilder().setPrevious(last()).setCommit(commitIndex());
            effects.send(
                    id,
                    PeerMessage.newBuilder()
                            .setShard(shard)
                            .setTerm(term())
                            .setAppend(notice)
                            .build());
        }
    }

    /** Does nothing while an earlier change is uncommitted. */
    public void changeMembers(MembersChange.Kind kind, int member) {
        node.changeMembership(
                Model.endpoint(member),
                Model.mode(kind),
                state.committedGroupMembers().getLogIndex());
    }

    /** Becomes a candidate in the next term. Pass it no vote until that term is durable. */
    public void stand() {
        node.toCandidate(false);
    }

    /** A sole voter wins without an answer, once its term is durable. */
    public void winIfAlone(int term) {
        if (term == term() && state.role() == RaftRole.CANDIDATE && state.leaderElectionQuorumSize() == 1) {
            node.toLeader();
        }
    }

    /** Forgets the leader, or stops being it. */
    public void dropLeader() {
        node.toFollower(term());
    }

    public void learnTerm(int term) {
        if (term > term()) {
            node.toFollower(term);
        }
    }

    /** Moves to a term as if it had voted in it. */
    public void adoptTerm(int term) {
        learnTerm(term);
        if (state.votedEndpoint() == null) {
            state.grantVote(term(), Model.endpoint(self));
        }
    }

    /** Accepts the leader of a term that is not behind its own. */
    public void follow(int term, int leader) {
        if (term > term() || leader != leader()) {
            node.toFollower(term);
            node.leader(Model.endpoint(leader));
        }
    }

    /** Frees applied entries, keeping what it can of those after an index that every member holds. */
    public void trim(long heldByAll) {
        log.setHeldByAll(heldByAll);
        log.trim(state.lastApplied());
    }

    /** MicroRaft ends when it applies its own removal, and then fails on any later change of members in the same append. */
    private PeerMessage untilOwnRemoval(PeerMessage message) {
        Append append = message.getAppend();
        long previous = append.getPrevious().getIndex();
        long removal = Long.MAX_VALUE;
        if (state.committedGroupMembers().isKnownMember(Model.endpoint(self))
                && !state.effectiveGroupMembers().isKnownMember(Model.endpoint(self))) {
            removal = state.effectiveGroupMembers().getLogIndex();
        }
        for (int i = 0; i < append.getEntriesCount(); i++) {
            removal = removesSelf(append.getEntries(i)) ? Math.min(removal, previous + 1 + i) : removal;
        }
        if (removal > append.getCommit()) {
            return message;
        }
        int kept = (int) Math.min(append.getEntriesCount(), Math.max(0, removal - previous));
        return message.toBuilder()
                .setAppend(append.toBuilder()
                        .setCommit(removal)
                        .clearEntries()
                        .addAllEntries(append.getEntriesList().subList(0, kept)))
                .build();
    }

    private boolean removesSelf(Entry entry) {
        return entry.getChange().getKind() == MembersChange.Kind.REMOVE
                && entry.getChange().getMember() == self;
    }

    private final class Outbox implements Transport {
        @Override
        public void send(RaftEndpoint target, RaftMessage message) {
            int to = Model.id(target);
            PeerMessage.Builder out = PeerMessage.newBuilder().setShard(shard).setTerm(message.getTerm());
            if (message instanceof AppendEntriesRequest request) {
                if (state.isVotingMember(target) || hasCommittedInTerm()) {
                    PeerMessage append = out.setAppend(Messages.encode(request)).build();
                    followers.onSent(to, append.getAppend());
                    effects.send(to, append);
                }
            } else if (message instanceof InstallSnapshotRequest) {
                effects.sendSnapshot(to);
            } else if (message instanceof VoteRequest request) {
                Position last = Positions.of(request.getLastLogTerm(), request.getLastLogIndex());
                effects.send(to, out.setVoteRequest(last).build());
            } else if (encodeAnswer(message, out)) {
                effects.sendWhenDurable(to, out.build());
            }
        }

        /**
         * Until then a learner gets nothing. If it alone held this term's entries when the leader's disk was lost, it could
         * not stand, and would refuse its vote to a candidate whose log had already promoted it.
         */
        private boolean hasCommittedInTerm() {
            return log.at(commitIndex()).getTerm() == term();
        }

        /** False for pre-votes, which vacancies replace, and for acknowledgements that nobody awaits. */
        private boolean encodeAnswer(RaftMessage message, PeerMessage.Builder out) {
            if (message instanceof AppendEntriesSuccessResponse ack && ack.getFlowControlSequenceNumber() != 0) {
                out.getAppendAckBuilder().setDurable(ack.getLastLogIndex()).setFlow(ack.getFlowControlSequenceNumber());
            } else if (message instanceof AppendEntriesFailureResponse reject) {
                out.getAppendRejectBuilder().setHint(hint()).setFlow(reject.getFlowControlSequenceNumber());
            } else if (message instanceof VoteResponse vote) {
                out.getVoteBuilder().setGranted(vote.isGranted()).setLast(last());
            } else {
                return false;
            }
            return true;
        }

        private Position hint() {
            Position mayMatch = log.lastNotAfter(requestedPrevious);
            return mayMatch.getIndex() > commitIndex() || commitIndex() == 0 ? mayMatch : log.at(commitIndex());
        }

        @Override
        public boolean isReachable(RaftEndpoint endpoint) {
            return true;
        }
    }

    private final class Commits implements StateMachine, InternalCommitAware {
        @Override
        public Object runOperation(long index, Object operation) {
            if (operation instanceof ByteString entry) {
                log.onApplied(entry.size());
                effects.onCommitted(index, entry);
            }
            onInternalCommit(index);
            return index;
        }

        /**
         * At each multiple of its count MicroRaft takes a snapshot, unless there is one. Its own would
         * move the log's head back over entries that we have dropped, so ours comes first.
         */
        @Override
        public void onInternalCommit(long index) {
            if (index % node.getConfig().getCommitCountToTakeSnapshot() == 0) {
                log.trim(index);
            }
        }

        @Override
        public void takeSnapshot(long index, Consumer<Object> chunks) {
            throw new IllegalStateException("a snapshot was due at " + index + " and had not been marked");
        }

        @Override
        public void installSnapshot(long index, List<Object> chunks) {
            if (started) {
                log.onSnapshotInstalled();
                effects.onSnapshotInstalled();
            }
        }

        @Override
        public Object getNewTermOperation() {
            return Model.NEW_TERM;
        }
    }
}
