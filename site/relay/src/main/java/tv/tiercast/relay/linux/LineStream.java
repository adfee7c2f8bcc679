package tv.tiercast.relay.linux;

import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.client.Measurement;
import tv.tiercast.relay.play.StreamSink;
import tv.tiercast.runtime.OperationFailedException;

/**
 * One stream to one line, and what becomes of it. Each has its own socket, so that a blocked line fills no buffer but its own. A
 * socket that fails is opened again, since the machine's address or the port's MTU may have changed.
 */
final class LineStream implements StreamSink {
    private static final long REOPEN_MS = 250;
    /** By then, a port that has only lost its carrier has been seen to. */
    private static final long LASTING_MS = 2_000;

    private final Supplier<LineSocket> sockets;
    private final DatagramPacker packer;
    private final IntSupplier lineKbps;
    private final StreamDrops drops;
    private final ByteBuffer scratch;
    private final long scratchAt;
    private @Nullable LineSocket socket;
    private @Nullable String failure;
    private long failedMs;
    private boolean interrupted;
    private long openAtMs = Long.MIN_VALUE;
    private long offeredBytes;
    private long takenBytes;
    private long measuredMs = nowMs();

    /** @param scratch a direct buffer, which all streams of one thread share */
    LineStream(
            Supplier<LineSocket> sockets,
            DatagramPacker packer,
            IntSupplier lineKbps,
            StreamDrops drops,
            ByteBuffer scratch) {
        this.sockets = sockets;
        this.packer = packer;
        this.lineKbps = lineKbps;
        this.drops = drops;
        this.scratch = scratch;
        this.scratchAt = Pointer.nativeValue(Native.getDirectBufferPointer(scratch));
    }

    @Override
    public void send(byte[] packets, int length) {
        try {
            if (socket == null && nowMs() >= openAtMs) {
                openAtMs = nowMs() + REOPEN_MS;
                socket = sockets.get();
                packer.fitInto(socket.roomBytes);
            }
            if (socket != null) {
                int bytes = packer.pack(packets, length, scratch);
                int taken = socket.send(scratchAt, bytes, packer.fullBytes());
                drops.onTaken(taken);
                takenBytes += taken;
                offeredBytes += bytes;
                failure = bytes > 0 ? null : failure;
            }
        } catch (OperationFailedException e) {
            failedMs = failure == null ? nowMs() : failedMs;
            failure = e.getMessage();
            interrupted = true;
            close();
        }
    }

    /** A box reports nothing, so its loss is what the port would not take, or has dropped. A fault of this machine is none. */
    @Override
    public Measurement measure() {
        long nowMs = nowMs();
        long lostBytes = Math.min(
                offeredBytes, offeredBytes - takenBytes + (socket == null ? 0 : drops.takeBytes(socket, nowMs)));
        Measurement seen = new Measurement(
                lineKbps.getAsInt() == 0 ? Measurement.UNKNOWN : lineKbps.getAsInt(),
                offeredBytes == 0 || interrupted
                        ? Measurement.UNKNOWN
                        : (int) ((offeredBytes - lostBytes) * 8 / Math.max(1, nowMs - measuredMs)),
                (int) (lostBytes * 1_000_000 / Math.max(1, offeredBytes)),
                0);
        measuredMs = nowMs;
        offeredBytes = 0;
        takenBytes = 0;
        interrupted = failure != null;
        return seen;
    }

    @Override
    public Optional<String> fault() {
        return Optional.ofNullable(failure).filter(cause -> nowMs() - failedMs >= LASTING_MS);
    }

    @Override
    public void close() {
        drops.close();
        if (socket != null) {
            socket.close();
            socket = null;
        }
    }

    private static long nowMs() {
        return System.nanoTime() / 1_000_000;
    }
}
