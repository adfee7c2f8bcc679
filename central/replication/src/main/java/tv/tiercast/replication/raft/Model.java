package tv.tiercast.replication.raft;

import com.google.protobuf.ByteString;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.report.RaftGroupMembers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import tv.tiercast.replication.wire.Entry;
import tv.tiercast.replication.wire.Entry.MembersChange;
import tv.tiercast.replication.wire.Members;
import tv.tiercast.replication.wire.Position;

/** Translates between MicroRaft's log model and ours. */
final class Model {
    static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

    /** The operation with which a leader opens its term. */
    static final Object NEW_TERM = "new term";

    private Model() {}

    /** Its hash is its id, so MicroRaft's hash maps iterate the same way in every run. */
    private record Endpoint(int id) implements RaftEndpoint {
        @Override
        public Object getId() {
            return id;
        }
    }

    static RaftEndpoint endpoint(int id) {
        return new Endpoint(id);
    }

    static int id(RaftEndpoint endpoint) {
        return ((Endpoint) endpoint).id();
    }

    static Position position(BaseLogEntry entry) {
        return Positions.of(entry.getTerm(), entry.getIndex());
    }

    static Members members(RaftGroupMembers members) {
        return members(members.getLogIndex(), members.getMembers(), members.getVotingMembers());
    }

    static RaftGroupMembersView view(Members members) {
        return FACTORY.createRaftGroupMembersViewBuilder()
                .setLogIndex(members.getIndex())
                .setMembers(endpoints(members.getAllList()))
                .setVotingMembers(endpoints(members.getVotersList()))
                .build();
    }

    /** MicroRaft sees snapshots only as marks in its log; their contents travel and are stored apart. */
    static SnapshotChunk markChunk(Position at, Members members) {
        return FACTORY.createSnapshotChunkBuilder()
                .setTerm(at.getTerm())
                .setIndex(at.getIndex())
                .setOperation(ByteString.EMPTY)
                .setSnapshotChunkCount(1)
                .setGroupMembersView(view(members))
                .build();
    }

    static SnapshotEntry mark(Position at, Members members) {
        return FACTORY.createSnapshotEntryBuilder()
                .setTerm(at.getTerm())
                .setIndex(at.getIndex())
                .setSnapshotChunks(List.of(markChunk(at, members)))
                .setGroupMembersView(view(members))
                .build();
    }

    static int bytes(BaseLogEntry entry) {
        return entry.getOperation() instanceof ByteString data ? data.size() : 0;
    }

    static Entry encode(LogEntry entry) {
        Entry.Builder out = Entry.newBuilder().setTerm(entry.getTerm());
        if (entry.getOperation() instanceof ByteString data) {
            out.setData(data);
        } else if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
            out.getChangeBuilder()
                    .setKind(kind(change.getMode()))
                    .setMember(id(change.getEndpoint()))
                    .setResult(members(entry.getIndex(), change.getMembers(), change.getVotingMembers()));
        }
        return out.build();
    }

    static List<LogEntry> decode(long firstIndex, List<Entry> entries) {
        List<LogEntry> out = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            out.add(FACTORY.createLogEntryBuilder()
                    .setIndex(firstIndex + out.size())
                    .setTerm(entry.getTerm())
                    .setOperation(operation(entry))
                    .build());
        }
        return out;
    }

    static MembershipChangeMode mode(MembersChange.Kind kind) {
        return switch (kind) {
            case ADD_LEARNER -> MembershipChangeMode.ADD_LEARNER;
            case PROMOTE -> MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
            case REMOVE -> MembershipChangeMode.REMOVE_MEMBER;
            case UNRECOGNIZED -> throw new IllegalArgumentException("an unknown kind of membership change");
        };
    }

    private static MembersChange.Kind kind(MembershipChangeMode mode) {
        return switch (mode) {
            case ADD_LEARNER -> MembersChange.Kind.ADD_LEARNER;
            case ADD_OR_PROMOTE_TO_FOLLOWER -> MembersChange.Kind.PROMOTE;
            case REMOVE_MEMBER -> MembersChange.Kind.REMOVE;
        };
    }

    private static Object operation(Entry entry) {
        MembersChange change = entry.getChange();
        return switch (entry.getBodyCase()) {
            case DATA -> entry.getData();
            case BODY_NOT_SET -> NEW_TERM;
            case CHANGE ->
                FACTORY.createUpdateRaftGroupMembersOpBuilder()
                        .setMode(mode(change.getKind()))
                        .setEndpoint(endpoint(change.getMember()))
                        .setMembers(endpoints(change.getResult().getAllList()))
                        .setVotingMembers(endpoints(change.getResult().getVotersList()))
                        .build();
        };
    }

    private static Members members(long index, Collection<RaftEndpoint> all, Collection<RaftEndpoint> voters) {
        Members.Builder out = Members.newBuilder().setIndex(index);
        all.forEach(member -> out.addAll(id(member)));
        voters.forEach(member -> out.addVoters(id(member)));
        return out.build();
    }

    private static List<RaftEndpoint> endpoints(List<Integer> ids) {
        return ids.stream().map(Model::endpoint).toList();
    }
}
