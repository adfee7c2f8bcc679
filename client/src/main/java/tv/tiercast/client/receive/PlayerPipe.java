package tv.tiercast.client.receive;

import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * A {@link GroupReceiver}'s sink that writes to a player or a file on a thread of its own. A player that pauses would
 * otherwise make the sockets overflow, and the viewer report loss that its link does not have.
 */
public final class PlayerPipe implements Consumer<byte[]> {
    /** Whatever comes while this much is waiting is dropped. */
    static final long MAX_WAITING_BYTES = 16 << 20;

    private static final byte[] END = {};

    private final BlockingQueue<byte[]> waiting = new LinkedBlockingQueue<>();
    private final AtomicLong waitingBytes = new AtomicLong();
    private final AtomicLong droppedBytes = new AtomicLong();
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();

    public PlayerPipe(OutputStream out) {
        Thread thread = new Thread(() -> copyTo(out), "player-pipe");
        thread.setDaemon(true);
        thread.start();
    }

    @Override
    public void accept(byte[] packets) {
        if (waitingBytes.get() >= MAX_WAITING_BYTES) {
            droppedBytes.addAndGet(packets.length);
        } else if (packets.length > 0) {
            waitingBytes.addAndGet(packets.length);
            waiting.add(packets);
        }
    }

    public long droppedBytes() {
        return droppedBytes.get();
    }

    /** Has what is waiting written, and the stream closed. */
    public void finish() {
        waiting.add(END);
    }

    /** Completes when the stream is closed, or with the cause when a write fails, as when the player has quit. */
    public CompletableFuture<Void> stopped() {
        return stopped.copy();
    }

    private void copyTo(OutputStream out) {
        try (out) {
            for (byte[] packets = waiting.take(); packets.length > 0; packets = waiting.take()) {
                out.write(packets);
                out.flush();
                waitingBytes.addAndGet(-packets.length);
            }
        } catch (IOException | InterruptedException e) {
            stopped.completeExceptionally(e);
        }
        stopped.complete(null);
    }
}
