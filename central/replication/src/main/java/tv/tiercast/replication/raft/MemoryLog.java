package tv.tiercast.replication.raft;

import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.replication.wire.Entry;
import tv.tiercast.replication.wire.Position;

/** Reads MicroRaft's log in memory, and keeps it short: only what some member may still need, within bounds. */
final class MemoryLog {
    static final int MAX_KEPT_ENTRIES = 16_384;
    private static final long MAX_KEPT_BYTES = 16 << 20;

    private final RaftState state;
    private final RaftLog log;
    private long dropped;
    private long keptBytes;
    private long heldByAll;

    MemoryLog(RaftState state) {
        this.state = state;
        this.log = state.log();
        dropped = log.snapshotIndex();
    }

    Position last() {
        return Model.position(log.lastLogOrSnapshotEntry());
    }

    /** The index must be the snapshot's or one still in memory. */
    Position at(long index) {
        return Model.position(index == log.snapshotIndex() ? log.snapshotEntry() : log.getLogEntry(index));
    }

    List<Entry> after(long index) {
        List<Entry> entries = new ArrayList<>();
        for (long next = index + 1; next <= log.lastLogOrSnapshotIndex(); next++) {
            entries.add(Model.encode(log.getLogEntry(next)));
        }
        return entries;
    }

    /** The last entry with neither index nor term above the given ones; its term is 0 if it has left memory. */
    Position lastNotAfter(Position limit) {
        long index = Math.min(limit.getIndex(), log.lastLogOrSnapshotIndex());
        for (; index > 0 && (index == log.snapshotIndex() || log.containsLogEntry(index)); index--) {
            if (at(index).getTerm() <= limit.getTerm()) {
                return at(index);
            }
        }
        return Positions.of(0, index);
    }

    void onApplied(int bytes) {
        keptBytes += bytes;
    }

    void onSnapshotInstalled() {
        dropped = log.snapshotIndex();
        keptBytes = 0;
    }

    void setHeldByAll(long index) {
        heldByAll = index;
    }

    /** Marks a snapshot at an applied index, and drops the entries that need not be kept. */
    void trim(long applied) {
        if (applied <= log.snapshotIndex()) {
            return;
        }
        // The last entry that all hold stays: the next append names it.
        while (dropped + 1 < applied
                && (dropped + 1 < heldByAll || keptBytes > MAX_KEPT_BYTES || applied - dropped > MAX_KEPT_ENTRIES)) {
            keptBytes -= Model.bytes(log.getLogEntry(++dropped));
        }
        log.setSnapshot(Model.mark(at(applied), Model.members(state.committedGroupMembers())), dropped);
    }
}
