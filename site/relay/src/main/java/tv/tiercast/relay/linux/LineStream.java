package tv.tiercast.relay.linux;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.client.Measurement;
import tv.tiercast.protocol.ts.RtcpFeedback;
import tv.tiercast.relay.play.StreamSink;
import tv.tiercast.relay.repair.BoxRepair;
import tv.tiercast.relay.repair.RepairOutlet;
import tv.tiercast.runtime.OperationFailedException;

/**
 * One stream to one line, and what becomes of it. Each has its own socket, so that a blocked line fills no buffer but its own. A
 * socket that fails is opened again, since the machine's address or the port's MTU may have changed. Repairs come from another thread.
 */
final class LineStream implements StreamSink {
    private static final long REOPEN_MS = 250;
    /** By then, a port that has only lost its carrier has been seen to. */
    private static final long LASTING_MS = 2_000;

    private final Supplier<LineSocket> sockets;
    private final DatagramPacker packer;
    private final IntSupplier lineKbps;
    private final StreamDrops drops;
    private final @Nullable BoxRepair repair;
    private final boolean shared;
    private Runnable onClose = () -> {};
    private @Nullable LineSocket socket;
    private @Nullable String failure;
    private long failedMs;
    private boolean interrupted;
    private long openAtMs = Long.MIN_VALUE;
    private long offeredBytes;
    private long takenBytes;
    private long measuredMs = nowMs();

    /**
     * @param repair null unless it is in RTP
     * @param shared many homes get it, so what one of them has lost is no measure of it
     */
    LineStream(
            Supplier<LineSocket> sockets,
            DatagramPacker packer,
            IntSupplier lineKbps,
            StreamDrops drops,
            @Nullable BoxRepair repair,
            boolean shared) {
        this.shared = shared;
        this.sockets = sockets;
        this.packer = packer;
        this.lineKbps = lineKbps;
        this.drops = drops;
        this.repair = repair;
    }

    synchronized void whenClosed(Runnable action) {
        onClose = action;
    }

    synchronized void onReport(RtcpFeedback.Reception report) {
        requireNonNull(repair).onReport(report, nowMs());
    }

    synchronized void onNack(List<Integer> numbers) {
        SendBuffer own = SendBuffer.ofThisThread();
        RepairOutlet outlet = new RepairOutlet() {
            @Override
            public ByteBuffer buffer() {
                return own.bytes;
            }

            @Override
            public boolean send(int bytes) {
                boolean taken = socket != null && socket.trySendOne(own.at, bytes);
                drops.onTaken(taken ? bytes : 0);
                return taken;
            }
        };
        requireNonNull(repair).onNack(numbers, outlet, nowMs());
    }

    @Override
    public synchronized void send(byte[] packets, int length) {
        try {
            if (socket == null && nowMs() >= openAtMs) {
                openAtMs = nowMs() + REOPEN_MS;
                socket = sockets.get();
                packer.fitInto(socket.roomBytes);
            }
            if (socket != null) {
                SendBuffer scratch = SendBuffer.ofThisThread();
                int bytes = packer.pack(packets, length, scratch.bytes);
                int taken = socket.send(scratch.at, bytes, packer.fullBytes());
                if (repair != null) {
                    repair.onSent(scratch.bytes, bytes, packer.fullBytes(), nowMs());
                }
                drops.onTaken(taken);
                takenBytes += taken;
                offeredBytes += bytes;
                failure = bytes > 0 ? null : failure;
            }
        } catch (OperationFailedException e) {
            failedMs = failure == null ? nowMs() : failedMs;
            failure = e.getMessage();
            interrupted = true;
            closeSocket();
        }
    }

    /** Its loss is what the port would not take or has dropped, or what its box reports. A fault of this machine is none. */
    @Override
    public synchronized Measurement measure() {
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
        Measurement withReports = repair == null ? seen : repair.complete(seen, nowMs);
        return shared ? seen : withReports;
    }

    @Override
    public boolean isThreadSafe() {
        return true;
    }

    @Override
    public synchronized Optional<String> fault() {
        return Optional.ofNullable(failure).filter(cause -> nowMs() - failedMs >= LASTING_MS);
    }

    @Override
    public synchronized void close() {
        onClose.run();
        closeSocket();
    }

    private void closeSocket() {
        drops.close();
        if (socket != null) {
            socket.close();
            socket = null;
        }
    }

    static long nowMs() {
        return System.nanoTime() / 1_000_000;
    }
}
