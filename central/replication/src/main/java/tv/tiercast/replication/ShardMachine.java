package tv.tiercast.replication;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Supplier;

/** The state that a shard replicates. Every method is called on the replica's loop. */
public interface ShardMachine {
    /** Applies a committed entry, the same way on every replica. Indexes rise, with gaps. */
    void apply(long index, ByteString entry);

    /**
     * Begins a snapshot as of the last entry applied, and must be quick. Each supplier encodes one chunk
     * of at most {@link Replica#MAX_ENTRY_BYTES}. They are called a few at a time while later entries
     * are applied, and those entries are applied again after a {@link #restore}. So either freeze the
     * state here, or make applying an entry twice harmless. Several snapshots may be under way at once.
     */
    List<Supplier<ByteString>> capture();

    /** Among those that {@link #capture} returns, a supplier that is called until it has no more chunks. */
    interface ChunkSeries extends Supplier<ByteString> {
        boolean hasMore();
    }

    /**
     * Begins to replace the whole state with that of a snapshot, whose chunks come in the order captured, and must be
     * quick. The steps that it returns finish the work. They run in order, one a turn, and until the last has run nothing
     * is applied or captured. A later snapshot drops those that are left.
     */
    List<Runnable> restore(List<ByteString> chunks);

    /** The replica's term, leader, readiness or being served has changed. */
    void onRoleChange();

    /** Whether those who use the shard have yet to reach this replica, which is then handed no leadership. */
    default boolean lacksClients() {
        return false;
    }

    /** The shard has left this controller. Nothing is called after this. */
    void onRemoved();
}
