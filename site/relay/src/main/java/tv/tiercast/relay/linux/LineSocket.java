package tv.tiercast.relay.linux;

import static tv.tiercast.forwarder.linux.KernelSocket.struct;

import com.sun.jna.LastErrorException;
import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import tv.tiercast.client.Measurement;
import tv.tiercast.forwarder.linux.KernelSocket;
import tv.tiercast.protocol.BoxAddress;
import tv.tiercast.relay.play.StreamSink;

/**
 * Sends one stream out of one port, past the bridge. A tick's datagrams cross the kernel as one packet, which the network
 * card or its driver cuts up. Each stream has its own socket, so that a blocked line fills no buffer but its own.
 */
final class LineSocket implements StreamSink {
    private static final int AF_INET = 2;
    private static final int SOCK_DGRAM = 2;
    private static final int SOL_IP = 0;
    private static final int SOL_UDP = 17;
    private static final int SO_RCVBUF = 8;
    private static final int IP_TOS = 1;
    private static final int IP_RECVERR = 11;
    private static final int IP_TRANSPARENT = 19;
    private static final int IP_MULTICAST_IF = 32;
    private static final int IP_MULTICAST_TTL = 33;
    private static final int IP_MULTICAST_LOOP = 34;
    private static final int UDP_SEGMENT = 103;
    private static final int EIO = 5;

    /** CS3, the class of broadcast video in RFC 4594. */
    private static final int VIDEO_DSCP = 24;

    /** Enough for a home's router. */
    private static final int HOPS = 8;

    private final KernelSocket socket = new KernelSocket(AF_INET, SOCK_DGRAM, 0);
    private final DatagramPacker packer;
    private final ByteBuffer scratch;
    private final long scratchAt;
    private final IntSupplier lineKbps;
    private boolean segments = true;
    private long sentBytes;
    private long droppedBytes;
    private long measuredMs = nowMs();

    /** @param scratch a direct buffer, which all sockets of one thread share */
    LineSocket(int portIndex, BoxAddress to, IntSupplier lineKbps, ByteBuffer scratch) {
        this.packer = new DatagramPacker(to.rtp(), ThreadLocalRandom.current().nextInt());
        this.lineKbps = lineKbps;
        this.scratch = scratch;
        this.scratchAt = Pointer.nativeValue(Native.getDirectBufferPointer(scratch));
        try {
            socket.setOption(SOL_IP, IP_MULTICAST_IF, struct(12).putInt(8, portIndex));
            set(SOL_IP, IP_MULTICAST_LOOP, 0);
            set(SOL_IP, IP_MULTICAST_TTL, HOPS);
            set(SOL_IP, IP_TOS, VIDEO_DSCP << 2);
            set(SOL_IP, IP_RECVERR, 1); // or else the port's queue drops in silence
            set(KernelSocket.SOL_SOCKET, SO_RCVBUF, 0);
            set(SOL_UDP, UDP_SEGMENT, packer.fullBytes());
            if (to.address().source() != 0) {
                set(SOL_IP, IP_TRANSPARENT, 1);
                socket.bind(socketAddress(to.address().source(), 0));
            }
            socket.connect(
                    socketAddress(to.address().group(), (int) to.address().packed()));
        } catch (LastErrorException e) {
            socket.close();
            throw e;
        }
    }

    @Override
    public void send(byte[] packets, int length) {
        int bytes = packer.pack(packets, length, scratch);
        for (int at = 0; at < bytes; ) {
            int size = segments ? bytes - at : Math.min(bytes - at, packer.fullBytes());
            int error = socket.trySend(scratchAt + at, size);
            if (error == EIO && segments) {
                // Before Linux 6.11, only a port that makes its own checksums can be given several datagrams at once.
                segments = false;
                set(SOL_UDP, UDP_SEGMENT, 0);
                continue;
            }
            sentBytes += error == 0 ? size : 0;
            droppedBytes += error == 0 ? 0 : size;
            at += size;
        }
    }

    /** A box reports nothing, so its loss is what the port would not take. */
    @Override
    public Measurement measure() {
        long nowMs = nowMs();
        Measurement seen = new Measurement(
                lineKbps.getAsInt() == 0 ? Measurement.UNKNOWN : lineKbps.getAsInt(),
                sentBytes + droppedBytes == 0
                        ? Measurement.UNKNOWN
                        : (int) (sentBytes * 8 / Math.max(1, nowMs - measuredMs)),
                (int) (droppedBytes * 1_000_000 / Math.max(1, sentBytes + droppedBytes)),
                0);
        measuredMs = nowMs;
        sentBytes = 0;
        droppedBytes = 0;
        return seen;
    }

    @Override
    public void close() {
        socket.close();
    }

    private void set(int level, int name, int value) {
        socket.setOption(level, name, struct(4).putInt(value));
    }

    private static long nowMs() {
        return System.nanoTime() / 1_000_000;
    }

    private static ByteBuffer socketAddress(int ipv4, int port) {
        return struct(16)
                .putShort((short) AF_INET)
                .order(ByteOrder.BIG_ENDIAN)
                .putShort((short) port)
                .putInt(ipv4);
    }
}
