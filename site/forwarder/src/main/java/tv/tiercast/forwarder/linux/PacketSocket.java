package tv.tiercast.forwarder.linux;

import com.google.common.primitives.Shorts;
import com.sun.jna.Memory;
import com.sun.jna.Pointer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Sees the IPv4 packets that arrive at an interface, before a bridge takes them, and sends multicast from it. */
public final class PacketSocket implements AutoCloseable {
    static final int SOL_PACKET = 263;
    static final int AF_PACKET = 17;
    static final int SOCK_DGRAM = 2;

    private static final int ETH_P_ALL = 3;
    private static final int ETH_P_IP = 0x800;
    private static final int ETH_P_8021Q = 0x8100;
    private static final int TAG_BYTES = 4;
    private static final int SO_RCVBUF = 8;
    private static final int SO_RCVTIMEO = 20;
    private static final int SO_ATTACH_FILTER = 26;
    private static final int PACKET_IGNORE_OUTGOING = 23;
    private static final long SIOCGSTAMP = 0x8906;
    private static final int BUFFER_BYTES = 8 << 20;
    private static final long WAIT_US = 200_000;

    final KernelSocket socket = new KernelSocket(AF_PACKET, SOCK_DGRAM, 0);
    private volatile int interfaceIndex;

    /** @param interfaceIndex 0 for all */
    public PacketSocket(int interfaceIndex, PacketFilter filter) {
        setFilter(filter);
        socket.setOption(
                SOL_PACKET, PACKET_IGNORE_OUTGOING, KernelSocket.struct(4).putInt(filter.seesOutgoing ? 0 : 1));
        socket.setOption(
                KernelSocket.SOL_SOCKET, SO_RCVBUF, KernelSocket.struct(4).putInt(BUFFER_BYTES));
        socket.setOption(
                KernelSocket.SOL_SOCKET, SO_RCVTIMEO, KernelSocket.struct(16).putLong(8, WAIT_US));
        bindTo(interfaceIndex);
    }

    public void setFilter(PacketFilter filter) {
        byte[] program = filter.code();
        try (Memory code = new Memory(program.length)) {
            code.write(0, program, 0, program.length);
            ByteBuffer fprog = KernelSocket.struct(16).putShort((short) (program.length / 8));
            socket.setOption(KernelSocket.SOL_SOCKET, SO_ATTACH_FILTER, fprog.putLong(8, Pointer.nativeValue(code)));
        }
    }

    /** A socket is deaf for good once its interface has vanished, even if that returns. Binding again costs nothing. */
    void bindTo(int index) {
        interfaceIndex = index;
        socket.bind(address(ETH_P_ALL));
    }

    /** Fills a direct buffer with a packet, from its IP header on. Returns false if none came for a while. */
    public boolean receive(ByteBuffer packet) {
        return socket.receive(packet, true);
    }

    /** The same, without waiting. */
    public boolean poll(ByteBuffer packet) {
        return socket.receive(packet, false);
    }

    /** The same, but returns the index of the packet's interface, or 0 if none came. */
    public int receiveFromAny(ByteBuffer packet) {
        byte[] sender = new byte[20];
        return socket.receive(packet, true, sender)
                ? ByteBuffer.wrap(sender).order(ByteOrder.nativeOrder()).getInt(4)
                : 0;
    }

    /** Whether any packet has come since the last call. */
    boolean drain(ByteBuffer scratch) {
        boolean any = false;
        while (socket.receive(scratch, false)) {
            any = true;
        }
        return any;
    }

    /** How long ago the kernel saw the packet last received, by the time of day. */
    public long ageUs() {
        ByteBuffer time = KernelSocket.struct(16);
        socket.control(SIOCGSTAMP, time);
        return ChronoUnit.MICROS.between(
                Instant.ofEpochSecond(time.getLong(0), time.getLong(8) * 1_000), Instant.now());
    }

    /** Sends the IP packet in a direct buffer, from its start to its position. */
    public void send(ByteBuffer packet, int group, int byInterface) {
        send(packet, ETH_P_IP, group, byInterface);
    }

    /** The same by its own interface, and with this VLAN's tag unless that is 0. The buffer needs room for the tag. */
    void sendOnVlan(ByteBuffer packet, int group, int vlan) {
        if (vlan != 0) {
            int bytes = packet.position();
            packet.put(TAG_BYTES, packet, 0, bytes)
                    .putInt(0, vlan << 16 | ETH_P_IP)
                    .position(TAG_BYTES + bytes);
        }
        send(packet, vlan == 0 ? ETH_P_IP : ETH_P_8021Q, group, interfaceIndex);
    }

    private void send(ByteBuffer packet, int protocol, int group, int byInterface) {
        byte[] mac = {1, 0, 0x5E, (byte) (group >> 16 & 0x7F), (byte) (group >> 8), (byte) group};
        socket.send(
                packet,
                address(protocol)
                        .putInt(4, byInterface)
                        .put(11, (byte) mac.length)
                        .put(12, mac));
    }

    @Override
    public void close() {
        socket.close();
    }

    private ByteBuffer address(int protocol) {
        return KernelSocket.struct(20)
                .putShort((short) AF_PACKET)
                .put(Shorts.toByteArray((short) protocol))
                .putInt(interfaceIndex);
    }
}
