package tv.tiercast.client.receive;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.GroupAddress;

/** A socket that is a member of one group, and what has come of it. */
final class JoinedGroup {
    /** Two seconds of 16 Mbit/s, where the system allows that much. */
    private static final int SOCKET_BYTES = 4 << 20;

    /** So that a flood on one group cannot keep the thread from the other. */
    private static final int MOST_IN_A_ROW = 256;

    /** A socket on the wildcard address also gets what anyone sends to this host's port. Windows allows no other. */
    private static final boolean BINDS_TO_GROUPS =
            !System.getProperty("os.name").startsWith("Windows");

    final GroupAddress address;
    final Demuxer demuxer;
    private final DatagramChannel socket;
    private final NetworkInterface via;
    private final RepairRequests repairs;
    private @Nullable DatagramChannel feedback;
    private boolean begun;

    JoinedGroup(GroupAddress address, NetworkInterface via, Selector selector, long nowMs) throws IOException {
        this(address, via, selector, nowMs, BINDS_TO_GROUPS);
    }

    JoinedGroup(GroupAddress address, NetworkInterface via, Selector selector, long nowMs, boolean bindsToGroup)
            throws IOException {
        if (!bindsToGroup && address.source() == 0) {
            throw new IOException("cannot join " + address + ": Windows can tell a group from a stranger's datagrams"
                    + " only by its sender, so give the tier an address with a source, as in 192.0.2.1@" + address);
        }
        this.address = address;
        this.demuxer = new Demuxer(nowMs);
        this.via = via;
        this.repairs = new RepairRequests(demuxer, ThreadLocalRandom.current().nextInt(), this::sendFeedback);
        this.socket = DatagramChannel.open(StandardProtocolFamily.INET);
        try {
            InetAddress group = InetAddresses.fromInteger(address.group());
            socket.setOption(StandardSocketOptions.SO_REUSEADDR, true)
                    .setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BYTES)
                    .bind(new InetSocketAddress(bindsToGroup ? group : null, (int) (address.packed() & 0xFFFF)));
            if (address.source() == 0) {
                socket.join(group, via);
            } else {
                socket.join(group, via, InetAddresses.fromInteger(address.source()));
            }
            socket.configureBlocking(false).register(selector, SelectionKey.OP_READ);
        } catch (IOException | IllegalArgumentException e) {
            socket.close();
            throw new IOException("cannot join " + address + " on " + via.getName() + ": " + e.getMessage(), e);
        }
    }

    void read(byte[] scratch, long nowMs) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(scratch);
        for (int i = 0; i < MOST_IN_A_ROW && socket.receive(buffer.clear()) instanceof InetSocketAddress from; i++) {
            if (address.source() == 0 || InetAddresses.coerceToInteger(from.getAddress()) == address.source()) {
                if (!begun) {
                    demuxer.meter.onFirstDatagram(nowMs);
                }
                begun = true;
                repairs.onDatagram(scratch, buffer.position(), nowMs);
            }
        }
        repairs.ask(nowMs);
    }

    boolean hasBegun() {
        return begun;
    }

    void leave() throws IOException {
        socket.close();
        if (feedback != null) {
            feedback.close();
        }
    }

    /** To the group's next port, as in RFC 3550. The relay reads it at the line's port, and the forwarder lets it go no further. */
    private void sendFeedback(ByteBuffer request) {
        try {
            if (feedback == null) {
                feedback = DatagramChannel.open(StandardProtocolFamily.INET);
                feedback.configureBlocking(false);
                feedback.setOption(StandardSocketOptions.IP_MULTICAST_LOOP, false);
            }
            feedback.setOption(StandardSocketOptions.IP_MULTICAST_IF, via)
                    .send(request, new InetSocketAddress(InetAddresses.fromInteger(address.group()), (char)
                            (address.packed() + 1)));
        } catch (IOException e) {
            // It is as if the request were lost, and the picture must not stop for that.
        }
    }
}
