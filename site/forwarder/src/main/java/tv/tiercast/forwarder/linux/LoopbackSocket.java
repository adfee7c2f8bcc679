package tv.tiercast.forwarder.linux;

import com.google.common.primitives.Shorts;
import java.nio.ByteBuffer;

/**
 * Sends frames to every such socket of its network namespace, itself included. They go over the loopback interface, so no
 * other machine can send one, nor a process without {@code CAP_NET_RAW}.
 */
public final class LoopbackSocket {
    /** IEEE 802's first type for local use. */
    private static final short ETHER_TYPE = (short) 0x88B5;

    private static final int LOOPBACK_INDEX = 1;
    private static final byte MAC_BYTES = 6;

    private final KernelSocket socket = new KernelSocket(PacketSocket.AF_PACKET, PacketSocket.SOCK_DGRAM, 0);
    private final ByteBuffer address = KernelSocket.struct(20)
            .putShort((short) PacketSocket.AF_PACKET)
            .put(Shorts.toByteArray(ETHER_TYPE))
            .putInt(LOOPBACK_INDEX)
            .put(11, MAC_BYTES);

    public LoopbackSocket() {
        socket.bind(address);
    }

    /** Sends a direct buffer from its start to its position. */
    public void send(ByteBuffer frame) {
        socket.send(frame, address);
    }

    /** Fills a direct buffer with one frame, without waiting. Returns false if there is none. */
    public boolean receive(ByteBuffer frame) {
        return socket.receive(frame, false);
    }
}
