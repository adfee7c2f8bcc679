package tv.tiercast.replication.raft;

import static tv.tiercast.replication.raft.Model.FACTORY;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.RaftMessage;
import java.util.List;
import tv.tiercast.replication.wire.Append;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.replication.wire.SnapshotPart;

/** Translates between MicroRaft's messages and ours. */
final class Messages {
    /** The flow number of a snapshot's acknowledgement. */
    static final long SNAPSHOT_FLOW = -1;

    /** MicroRaft bounds an append by count alone. A follower acknowledges what it got, so less is safe. */
    private static final int APPEND_BYTES = 512 << 10;

    private Messages() {}

    static Append encode(AppendEntriesRequest request) {
        Append.Builder out = Append.newBuilder()
                .setPrevious(Positions.of(request.getPreviousLogTerm(), request.getPreviousLogIndex()))
                .setCommit(request.getCommitIndex())
                .setFlow(request.getFlowControlSequenceNumber());
        int bytes = 0;
        for (LogEntry entry : request.getLogEntries()) {
            out.addEntries(Model.encode(entry));
            bytes += Model.bytes(entry);
            if (bytes >= APPEND_BYTES) {
                break;
            }
        }
        return out.build();
    }

    static RaftMessage decode(int from, PeerMessage message) {
        RaftEndpoint sender = Model.endpoint(from);
        int shard = message.getShard();
        int term = message.getTerm();
        return switch (message.getBodyCase()) {
            case APPEND -> append(shard, sender, term, message.getAppend());
            case APPEND_ACK ->
                FACTORY.createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(shard)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(message.getAppendAck().getDurable())
                        .setFlowControlSequenceNumber(message.getAppendAck().getFlow())
                        .build();
            case VOTE_REQUEST ->
                FACTORY.createVoteRequestBuilder()
                        .setGroupId(shard)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(message.getVoteRequest().getTerm())
                        .setLastLogIndex(message.getVoteRequest().getIndex())
                        .setSticky(false)
                        .build();
            case VOTE ->
                FACTORY.createVoteResponseBuilder()
                        .setGroupId(shard)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(message.getVote().getGranted())
                        .build();
            case SNAPSHOT_PART -> snapshot(shard, sender, term, message.getSnapshotPart());
            default -> throw new IllegalArgumentException(message.getBodyCase() + " is not a Raft message");
        };
    }

    private static RaftMessage append(int shard, RaftEndpoint sender, int term, Append append) {
        return FACTORY.createAppendEntriesRequestBuilder()
                .setGroupId(shard)
                .setSender(sender)
                .setTerm(term)
                .setPreviousLogTerm(append.getPrevious().getTerm())
                .setPreviousLogIndex(append.getPrevious().getIndex())
                .setCommitIndex(append.getCommit())
                .setLogEntries(Model.decode(append.getPrevious().getIndex() + 1, append.getEntriesList()))
                .setFlowControlSequenceNumber(append.getFlow())
                .build();
    }

    private static RaftMessage snapshot(int shard, RaftEndpoint sender, int term, SnapshotPart part) {
        return FACTORY.createInstallSnapshotRequestBuilder()
                .setGroupId(shard)
                .setSender(sender)
                .setTerm(term)
                .setSenderLeader(true)
                .setSnapshotTerm(part.getApplied().getTerm())
                .setSnapshotIndex(part.getApplied().getIndex())
                .setTotalSnapshotChunkCount(1)
                .setSnapshotChunk(Model.markChunk(part.getApplied(), part.getMembers()))
                .setSnapshottedMembers(List.of(sender))
                .setGroupMembersView(Model.view(part.getMembers()))
                .setFlowControlSequenceNumber(SNAPSHOT_FLOW)
                .build();
    }
}
