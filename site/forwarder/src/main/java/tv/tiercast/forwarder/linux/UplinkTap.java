package tv.tiercast.forwarder.linux;

import java.nio.ByteBuffer;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.Uplink.Listener;
import tv.tiercast.protocol.ts.KeyFrames;

/** Reads key frames and IGMP queries off an uplink, on a thread of its own. */
final class UplinkTap implements AutoCloseable {
    private static final int IGMP = 2;
    private static final int QUERY = 0x11;
    private static final int UDP_HEADER_BYTES = 8;
    private static final int IGMP_HEADER_BYTES = 8;
    /** An age beyond this is a step of the time of day. */
    private static final long OLDEST_US = 1_000_000;

    final IgmpReporter reporter;

    private final Set<Flow> passed;
    private final PacketSocket socket;
    private final ByteBuffer packet = ByteBuffer.allocateDirect(1 << 16);
    private final byte[] payload = new byte[packet.capacity()];
    private volatile @Nullable Listener listener;
    private volatile boolean closed;

    /** @param passed what is reported in answer to queries, whoever listens */
    UplinkTap(int uplinkIndex, Set<Flow> passed) {
        this(uplinkIndex, passed, PacketFilter.igmpAndRandomAccess(), 0);
    }

    /** @param vlan the tag of what it sends, or 0 for none */
    UplinkTap(int uplinkIndex, Set<Flow> passed, PacketFilter filter, int vlan) {
        this.passed = passed;
        socket = new PacketSocket(uplinkIndex, filter);
        reporter = new IgmpReporter(socket, vlan);
        Thread thread = new Thread(this::read, "uplink-tap");
        thread.setDaemon(true);
        thread.start();
    }

    void listen(@Nullable Listener next) {
        listener = next;
    }

    /** Follows an uplink that has vanished and returned. */
    void bindTo(int uplinkIndex) {
        socket.bindTo(uplinkIndex);
    }

    @Override
    public void close() {
        closed = true;
    }

    private void read() {
        try (socket) {
            while (!closed) {
                if (socket.receive(packet)) {
                    hear(listener);
                }
            }
        }
    }

    private void hear(@Nullable Listener hearer) {
        int at = (packet.get(0) & 0xF) * 4;
        int bytes = Math.min(packet.limit(), Short.toUnsignedInt(packet.getShort(2))) - at;
        if (packet.get(9) == IGMP) {
            if (bytes >= IGMP_HEADER_BYTES && packet.get(at) == QUERY) {
                int group = packet.getInt(at + 4);
                if (group == 0) {
                    reporter.onGeneralQuery(bytes);
                }
                reporter.join(
                        passed.stream()
                                .filter(flow -> group == 0 || flow.group() == group)
                                .toList(),
                        false);
                if (hearer != null) {
                    hearer.onQuery(group);
                }
            }
        } else if (hearer != null && bytes > UDP_HEADER_BYTES) {
            packet.get(at + UDP_HEADER_BYTES, payload, 0, bytes - UDP_HEADER_BYTES);
            if (KeyFrames.startsInDatagram(payload, bytes - UDP_HEADER_BYTES)) {
                long ageUs = socket.ageUs();
                hearer.onKeyFrame(
                        new Flow(packet.getInt(16), packet.getInt(12)), ageUs < 0 || ageUs > OLDEST_US ? 0 : ageUs);
            }
        }
    }
}
