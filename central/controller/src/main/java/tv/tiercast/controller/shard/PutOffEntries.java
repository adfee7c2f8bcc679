package tv.tiercast.controller.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.Loop;

/**
 * Lets a follower apply a large entry, and those behind it, a moment late. In a storm its loop also plans cuts for
 * the shard that it leads, which viewers are waiting for; nobody waits for a follower. By then the site has usually
 * confirmed the record too, which spares it two more copies.
 */
final class PutOffEntries {
    static final long DELAY_MS = 30;
    private static final int LARGE_BYTES = 4 << 10;
    private static final int MAX_BYTES = 1 << 20;

    private record Entry(long index, ByteString bytes, long dueMs) {}

    private final Loop loop;
    private final ObjLongConsumer<ByteString> applier;
    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private long bytes;
    private long hurriedThrough;
    private Loop.@Nullable Timer resumption;

    PutOffEntries(Loop loop, ObjLongConsumer<ByteString> applier) {
        this.loop = loop;
        this.applier = applier;
    }

    void add(long index, ByteString entry) {
        entries.add(new Entry(index, entry, entry.size() < LARGE_BYTES ? Long.MIN_VALUE : loop.nowMs() + DELAY_MS));
        bytes += entry.size();
        while (bytes > MAX_BYTES) {
            applyOldest();
        }
        if (resumption == null) {
            applyOneIfDue();
        }
    }

    /** Ends the wait of those that are here now. They still take turns with the loop's other work. */
    void hurry() {
        if (!entries.isEmpty()) {
            hurriedThrough = entries.getLast().index;
            resumeAfter(0);
        }
    }

    void applyAll() {
        while (!entries.isEmpty()) {
            applyOldest();
        }
    }

    void clear() {
        entries.clear();
        bytes = 0;
    }

    private void applyOneIfDue() {
        resumption = null;
        if (!entries.isEmpty() && msUntilDue() == 0) {
            applyOldest();
        }
        if (!entries.isEmpty()) {
            resumeAfter(msUntilDue());
        }
    }

    private long msUntilDue() {
        Entry oldest = entries.element();
        long nowMs = loop.nowMs();
        return oldest.index <= hurriedThrough || oldest.dueMs <= nowMs ? 0 : oldest.dueMs - nowMs;
    }

    private void resumeAfter(long ms) {
        if (resumption != null) {
            resumption.cancel();
        }
        resumption = loop.schedule(ms, MILLISECONDS, this::applyOneIfDue);
    }

    private void applyOldest() {
        Entry oldest = entries.remove();
        bytes -= oldest.bytes.size();
        applier.accept(oldest.bytes, oldest.index);
    }
}
