package tv.tiercast.replication.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import tv.tiercast.replication.ShardMachine;
import tv.tiercast.runtime.Loop;

/** Draws a snapshot from a machine in small steps, so that other work on its loop never waits long. */
final class ChunkPump {
    private static final int STEP_BYTES = 64 << 10;
    private static final long PAUSE_MS = 1;

    private final Loop loop;
    private final Queue<Supplier<ByteString>> left;
    private final BooleanSupplier hasRoom;
    private final Sink sink;
    private boolean running = true;

    interface Sink {
        void accept(List<ByteString> chunks, boolean last);
    }

    ChunkPump(Loop loop, ShardMachine machine, BooleanSupplier hasRoom, Sink sink) {
        this.loop = loop;
        this.left = new ArrayDeque<>(machine.capture());
        this.hasRoom = hasRoom;
        this.sink = sink;
        loop.execute(this::step);
    }

    boolean isRunning() {
        return running;
    }

    void stop() {
        running = false;
        left.clear();
    }

    private void step() {
        if (running && hasRoom.getAsBoolean()) {
            List<ByteString> chunks = new ArrayList<>();
            for (int bytes = 0; bytes < STEP_BYTES && !left.isEmpty(); ) {
                ByteString chunk = left.element().get();
                if (!(left.element() instanceof ShardMachine.ChunkSeries series && series.hasMore())) {
                    left.remove();
                }
                chunks.add(chunk);
                bytes += chunk.size();
            }
            running = !left.isEmpty();
            sink.accept(chunks, !running);
        }
        if (running) {
            loop.schedule(PAUSE_MS, MILLISECONDS, this::step);
        }
    }
}
