package tv.tiercast.replication.raft;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.List;
import tv.tiercast.replication.wire.LogRecord;

/**
 * MicroRaft expects its store to block until the disk has synced, which would stall a loop that other
 * shards share. This one only queues. The same guarantee comes from holding back every message that
 * tells of stored state, and from {@link Followers#onDurable}.
 */
final class StoreAdapter implements RaftStore {
    private final int shard;
    private final RaftEffects effects;
    private int term;

    StoreAdapter(int shard, int term, RaftEffects effects) {
        this.shard = shard;
        this.term = term;
        this.effects = effects;
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        if (state.getTerm() != term) {
            term = state.getTerm();
            effects.store(record().build());
        }
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        LogRecord.Builder record = record().setFirstIndex(entries.get(0).getIndex());
        entries.forEach(entry -> record.addEntries(Model.encode(entry)));
        effects.store(record.build());
    }

    /** Entries or a snapshot always follow, and their record replaces the tail in one step. */
    @Override
    public void truncateLogEntriesFrom(long index) {}

    // Checkpoints hold the members and the snapshot, and decide when the log on disk is cut.

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void truncateLogEntriesUntil(long index) {}

    @Override
    public void deleteSnapshotChunks(long index, int count) {}

    @Override
    public void flush() {}

    private LogRecord.Builder record() {
        return LogRecord.newBuilder().setShard(shard).setTerm(term);
    }
}
