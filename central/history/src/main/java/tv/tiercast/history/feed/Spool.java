package tv.tiercast.history.feed;

import com.google.protobuf.ByteString;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import tv.tiercast.history.feed.wire.FeedNote;
import tv.tiercast.history.feed.wire.NoteBatch;

/**
 * The notes that a recorder has yet to take. Shards' loops add to it, so adding takes no lock and wakes nobody. When it is
 * full it drops notes, and the recorder is told where.
 */
public final class Spool {
    private static final int BATCH_BYTES = 256 << 10;

    /** What the heap spends on a note beside its bytes. */
    private static final int OVERHEAD_BYTES = 160;

    private static final ByteString DROPPED =
            FeedNote.newBuilder().setDropped(true).build().toByteString();

    private record Entry(long bytes, Supplier<ByteString> note) {}

    private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
    private final AtomicLong heldBytes = new AtomicLong();
    private final AtomicBoolean dropped = new AtomicBoolean();
    private final long maxBytes;

    public Spool(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** The oldest notes; none if it is empty. One thread calls it. */
    public NoteBatch take() {
        NoteBatch.Builder batch = NoteBatch.newBuilder();
        Entry entry;
        for (long bytes = 0; bytes < BATCH_BYTES && (entry = entries.poll()) != null; bytes += entry.bytes) {
            heldBytes.addAndGet(-entry.bytes);
            batch.addNotes(entry.note.get());
        }
        return batch.build();
    }

    /** Encodes it at once, since a backlog of bytes is far less work for the collector. Returns whether there was room. */
    boolean offer(FeedNote.Builder note) {
        ByteString encoded = note.build().toByteString();
        return add(encoded.size(), () -> encoded);
    }

    /** For a note that is mostly bytes already, or takes long to encode. The taker does that. */
    boolean offerLater(long bytes, Supplier<FeedNote.Builder> note) {
        return add(bytes, () -> note.get().build().toByteString());
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    boolean isHalfFull() {
        return heldBytes.get() >= maxBytes / 2;
    }

    private boolean add(long bytes, Supplier<ByteString> note) {
        Entry entry = new Entry(bytes + OVERHEAD_BYTES, note);
        if (heldBytes.get() + entry.bytes > maxBytes) {
            dropped.set(true);
            return false;
        }
        if (dropped.get() && dropped.getAndSet(false)) {
            entries.add(new Entry(0, () -> DROPPED));
        }
        heldBytes.addAndGet(entry.bytes);
        entries.add(entry);
        return true;
    }
}
