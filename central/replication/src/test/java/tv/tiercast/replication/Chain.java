package tv.tiercast.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * A machine whose state is a hash of all its entries. Every replica of a shard checks each step against
 * one shared history, so an entry that is lost or changed after any replica applied it fails the test.
 */
final class Chain implements ShardMachine {
    private static final int PADDING_CHUNKS = 3;
    private static final ByteString PADDING = ByteString.copyFrom(new byte[40_000]);

    final Replica replica;
    private final List<Long> history;
    private final Runnable onNewEntry;
    private final IntSupplier restoreSteps;
    private final Queue<ByteString> inFlight = new ArrayDeque<>();
    private int count;
    private long hash;
    boolean restoring;
    boolean removed;
    int snapshots;

    Chain(Replica replica, List<Long> history, Runnable onNewEntry, IntSupplier restoreSteps) {
        this.replica = replica;
        this.history = history;
        this.onNewEntry = onNewEntry;
        this.restoreSteps = restoreSteps;
    }

    static List<ByteString> snapshot(int count, long hash) {
        return List.of(ByteString.copyFrom(
                ByteBuffer.allocate(12).putInt(count).putLong(hash).flip()));
    }

    int count() {
        return count;
    }

    /** Each entry names the place that it expects, as a leader that plans on committed state does. */
    void offer(long value, int bytes) {
        if (replica.ready() && inFlight.size() < 4) {
            ByteString entry = ByteString.copyFrom(ByteBuffer.allocate(bytes)
                    .putInt(0, count + inFlight.size())
                    .putLong(4, value));
            assertThat(value % 4 == 0 ? replica.propose(entry) : replica.proposeQuietly(entry))
                    .isTrue();
            inFlight.add(entry);
        }
    }

    @Override
    public void apply(long index, ByteString entry) {
        assertThat(removed || restoring).isFalse();
        if (replica.ready()) {
            assertThat(entry)
                    .as("a ready leader applies its own entries, in order")
                    .isEqualTo(inFlight.poll());
        }
        ByteBuffer bytes = entry.asReadOnlyByteBuffer().slice();
        assertThat(bytes.getInt(0)).as("the place of entry %d", index).isEqualTo(count);
        hash = hash * 31 + bytes.getLong(4);
        if (count == history.size()) {
            history.add(hash);
            onNewEntry.run();
        }
        count++;
        checkHistory();
    }

    @Override
    public List<Supplier<ByteString>> capture() {
        assertThat(restoring).isFalse();
        snapshots++;
        ByteString state = snapshot(count, hash).get(0);
        List<Supplier<ByteString>> chunks = new ArrayList<>(List.of(() -> state));
        for (int chunk = 0; chunk < PADDING_CHUNKS; chunk++) {
            chunks.add(() -> PADDING);
        }
        return chunks;
    }

    @Override
    public List<Runnable> restore(List<ByteString> chunks) {
        assertThat(chunks.size()).isIn(1, 1 + PADDING_CHUNKS);
        restoring = true;
        List<Runnable> steps = new ArrayList<>(Collections.nCopies(restoreSteps.getAsInt(), () -> {}));
        steps.add(() -> {
            assertThat(removed).isFalse();
            ByteBuffer state = chunks.get(0).asReadOnlyByteBuffer();
            count = state.getInt();
            hash = state.getLong();
            restoring = false;
            checkHistory();
        });
        return steps;
    }

    @Override
    public void onRoleChange() {
        assertThat(restoring && (replica.ready() || replica.served())).isFalse();
        if (!replica.ready()) {
            inFlight.clear();
        }
    }

    @Override
    public void onRemoved() {
        removed = true;
    }

    private void checkHistory() {
        if (count > 0) {
            assertThat(hash)
                    .as("shard %d after %d entries", replica.shard(), count)
                    .isEqualTo(history.get(count - 1));
        }
    }
}
