package tv.tiercast.lab.audience;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.lab.audience.wire.Chunk;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;

/** Writes history on a loop of its own, so that a slow disk delays no measurement. Any thread may call it. */
final class ChunkFiles {
    private static final long MAX_WAITING_BYTES = 512L << 20;

    private final HistoryStore store;
    private final Loop loop;
    private final Map<String, OutputStream> open = new HashMap<>();
    private final AtomicLong waitingBytes = new AtomicLong();

    ChunkFiles(HistoryStore store, Loop loop) {
        this.store = store;
        this.loop = loop;
    }

    void append(Chunk chunk) {
        if (!History.isPartFile(chunk.getFile())) {
            throw new OperationFailedException("'" + chunk.getFile() + "' is not a part of a history");
        }
        if (waitingBytes.addAndGet(chunk.getData().size()) > MAX_WAITING_BYTES) {
            throw new OperationFailedException("the disk under " + store + " cannot keep up with the history");
        }
        loop.execute(() -> write(chunk));
    }

    /** Runs the task, on the writing loop, once all that was appended before is written. */
    void afterWrites(Runnable task) {
        loop.execute(task);
    }

    private void write(Chunk chunk) {
        try {
            OutputStream file = open.get(chunk.getFile());
            if (file == null) {
                file = store.create(chunk.getFile());
                open.put(chunk.getFile(), file);
            }
            chunk.getData().writeTo(file);
            waitingBytes.addAndGet(-chunk.getData().size());
            if (chunk.getLast()) {
                open.remove(chunk.getFile());
                file.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
