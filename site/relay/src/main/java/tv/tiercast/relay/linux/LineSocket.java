package tv.tiercast.relay.linux;

import static tv.tiercast.forwarder.linux.KernelSocket.struct;

import com.sun.jna.LastErrorException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import tv.tiercast.forwarder.linux.KernelSocket;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.runtime.OperationFailedException;

/**
 * Sends to one group out of one port, past the bridge. Several datagrams cross the kernel as one packet, which the network card or
 * its driver cuts up. It keeps the source address and the MTU that it was opened with.
 */
final class LineSocket implements AutoCloseable {
    private static final int AF_INET = 2;
    private static final int SOCK_DGRAM = 2;
    private static final int SOL_IP = 0;
    private static final int SOL_UDP = 17;
    private static final int SO_SNDBUF = 7;
    private static final int SO_RCVBUF = 8;
    private static final int IP_TOS = 1;
    private static final int IP_RECVERR = 11;
    private static final int IP_MTU = 14;
    private static final int IP_TRANSPARENT = 19;
    private static final int IP_MULTICAST_IF = 32;
    private static final int IP_MULTICAST_TTL = 33;
    private static final int IP_MULTICAST_LOOP = 34;
    private static final int UDP_SEGMENT = 103;
    private static final long SIOCOUTQ = 0x5411;

    private static final int EPERM = 1;
    private static final int EIO = 5;
    private static final int EAGAIN = 11;
    private static final int ENOBUFS = 105;
    // What the kernel takes in one call.
    private static final int MOST_SEGMENTS = 64;
    private static final int MOST_BYTES = 65_507;

    /** CS3, the class of broadcast video in RFC 4594. */
    private static final int VIDEO_DSCP = 24;

    /** Enough for a home's router. */
    private static final int HOPS = 8;

    static final int IP_AND_UDP_BYTES = 28;
    /** What waits in the port's queue is charged to the socket, and a large key frame must fit. The kernel caps it at wmem_max. */
    private static final int QUEUED_BYTES = 2 << 20;

    private final KernelSocket socket = new KernelSocket(AF_INET, SOCK_DGRAM, 0);
    /** The most that one datagram can carry. */
    final int roomBytes;

    final int ownAddress;
    final int ownPort;

    private boolean segments = true;
    private int segmentBytes;

    /** Throws {@link OperationFailedException} with the cause. */
    LineSocket(int portIndex, GroupAddress to) {
        ByteBuffer mtu = struct(4);
        ByteBuffer own = struct(16);
        try {
            socket.setOption(SOL_IP, IP_MULTICAST_IF, struct(12).putInt(8, portIndex));
            set(SOL_IP, IP_MULTICAST_LOOP, 0);
            set(SOL_IP, IP_MULTICAST_TTL, HOPS);
            set(SOL_IP, IP_TOS, VIDEO_DSCP << 2);
            set(SOL_IP, IP_RECVERR, 1); // or else the port's queue drops in silence
            set(KernelSocket.SOL_SOCKET, SO_RCVBUF, 0);
            set(KernelSocket.SOL_SOCKET, SO_SNDBUF, QUEUED_BYTES);
            if (to.source() != 0) {
                set(SOL_IP, IP_TRANSPARENT, 1);
                socket.bind(socketAddress(to.source(), 0));
            }
            socket.connect(socketAddress(to.group(), (int) to.packed()));
            socket.getOption(SOL_IP, IP_MTU, mtu);
            socket.getOwnAddress(own);
        } catch (LastErrorException e) {
            socket.close();
            throw new OperationFailedException(KernelSocket.describe(e.getErrorCode()), e);
        }
        ownAddress = own.order(ByteOrder.BIG_ENDIAN).getInt(4);
        ownPort = Short.toUnsignedInt(own.getShort(2));
        if (ownAddress == 0) {
            socket.close();
            throw new OperationFailedException("it has no IPv4 address");
        }
        roomBytes = mtu.getInt(0) - IP_AND_UDP_BYTES;
    }

    /**
     * Sends datagrams that lie end to end in native memory. Returns the bytes that the port's queue has taken. For any other failure it
     * throws {@link OperationFailedException}.
     */
    int send(long memory, int bytes, int datagramBytes) {
        if (segments && segmentBytes != datagramBytes) {
            segmentBytes = datagramBytes;
            set(SOL_UDP, UDP_SEGMENT, datagramBytes);
        }
        int taken = 0;
        for (int at = 0; at < bytes; ) {
            int size = Math.min(
                    bytes - at,
                    segments ? Math.min(MOST_SEGMENTS, MOST_BYTES / datagramBytes) * datagramBytes : datagramBytes);
            int error = socket.trySend(memory + at, size);
            if (error == EIO && segments) {
                // Before Linux 6.11, only a port that makes its own checksums can be given several datagrams at once.
                segments = false;
                set(SOL_UDP, UDP_SEGMENT, 0);
                continue;
            }
            if (error != 0 && error != EAGAIN && error != ENOBUFS) {
                throw new OperationFailedException(
                        error == EPERM ? "its firewall drops the stream" : KernelSocket.describe(error));
            }
            taken += error == 0 ? size : 0;
            at += size;
        }
        return taken;
    }

    /** Returns whether the port's queue has taken this one datagram. A fault shows in the stream's own sending. */
    boolean trySendOne(long memory, int bytes) {
        try {
            return send(memory, bytes, Math.max(bytes, segmentBytes)) == bytes;
        } catch (OperationFailedException | LastErrorException e) {
            return false;
        }
    }

    /** What waits in the port's queue, with the kernel's overhead. */
    int queuedBytes() {
        ByteBuffer bytes = struct(4);
        socket.control(SIOCOUTQ, bytes);
        return bytes.getInt(0);
    }

    @Override
    public void close() {
        socket.close();
    }

    private void set(int level, int name, int value) {
        socket.setOption(level, name, struct(4).putInt(value));
    }

    private static ByteBuffer socketAddress(int ipv4, int port) {
        return struct(16)
                .putShort((short) AF_INET)
                .order(ByteOrder.BIG_ENDIAN)
                .putShort((short) port)
                .putInt(ipv4);
    }
}
