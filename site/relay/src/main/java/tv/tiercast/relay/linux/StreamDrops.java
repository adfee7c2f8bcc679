package tv.tiercast.relay.linux;

import com.sun.jna.LastErrorException;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.linux.PacketFilter;
import tv.tiercast.forwarder.linux.PacketSocket;
import tv.tiercast.runtime.OperationFailedException;

/**
 * What a port's queue has taken of one stream, and then dropped. The queue's own count includes the home's downloads, and nothing
 * says which class or flow is TV's. So while that count rises, the stream is watched as it leaves the port.
 */
final class StreamDrops implements AutoCloseable {
    /** Watching costs a system call for each packet that leaves, so it ends once the port has dropped nothing for this long. */
    private static final long WATCHED_MS = 60_000;

    private static final int LENGTH_AT = 2;

    private final int portIndex;
    private final int group;
    private final BooleanSupplier portDrops;
    private @Nullable PacketSocket leaving;
    private long watchedUntilMs;

    /** Taken, and not seen to leave. */
    private long missingBytes;

    /** Of those, the most that have been known not to wait in the queue. */
    private long droppedBytes;

    StreamDrops(int portIndex, int group, BooleanSupplier portDrops) {
        this.portIndex = portIndex;
        this.group = group;
        this.portDrops = portDrops;
    }

    void onTaken(int bytes) {
        if (leaving != null) {
            missingBytes += bytes;
            countLeavers(leaving);
        }
    }

    /** Since the last call, which should be about a second ago. */
    long takeBytes(LineSocket sender, long nowMs) {
        if (portDrops.getAsBoolean()) {
            watchedUntilMs = nowMs + WATCHED_MS;
        }
        if (nowMs >= watchedUntilMs) {
            close();
            return 0;
        }
        if (leaving == null) {
            watch(sender);
            return 0;
        }
        int queuedBytes = sender.queuedBytes(); // first, so that a packet which leaves meanwhile is not missed by both
        countLeavers(leaving);
        long more = Math.max(0, missingBytes - queuedBytes - droppedBytes);
        droppedBytes += more;
        return more;
    }

    private void watch(LineSocket sender) {
        missingBytes = 0;
        droppedBytes = 0;
        try {
            leaving = new PacketSocket(portIndex, PacketFilter.outgoingHeaders(sender.ownPort, group));
        } catch (OperationFailedException | LastErrorException e) {
            watchedUntilMs = 0; // the port has gone, which the stream's next send will name
        }
    }

    private void countLeavers(PacketSocket socket) {
        ByteBuffer scratch = SendBuffer.ofThisThread().bytes;
        while (socket.poll(scratch)) {
            missingBytes -= Short.toUnsignedInt(scratch.getShort(LENGTH_AT)) - LineSocket.IP_AND_UDP_BYTES;
        }
        scratch.clear();
    }

    @Override
    public void close() {
        if (leaving != null) {
            leaving.close();
            leaving = null;
        }
    }
}
