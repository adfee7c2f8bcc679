package tv.tiercast.forwarder.linux;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastSwitch.Listener;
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

    private final PacketSocket socket;
    private final ByteBuffer packet = ByteBuffer.allocateDirect(1 << 16);
    private final byte[] payload = new byte[packet.capacity()];
    private volatile @Nullable Listener listener;
    private volatile boolean closed;

    UplinkTap(int uplinkIndex) {
        socket = new PacketSocket(uplinkIndex, PacketFilter.igmpAndRandomAccess());
        reporter = new IgmpReporter(socket);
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
                Listener hearer = socket.receive(packet) ? listener : null;
                if (hearer != null) {
                    hear(hearer);
                }
            }
        }
    }

    private void hear(Listener hearer) {
        int at = (packet.get(0) & 0xF) * 4;
        int bytes = Math.min(packet.limit(), Short.toUnsignedInt(packet.getShort(2))) - at;
        if (packet.get(9) == IGMP) {
            if (bytes >= IGMP_HEADER_BYTES && packet.get(at) == QUERY) {
                reporter.onQuery(bytes);
                hearer.onQuery(packet.getInt(at + 4));
            }
        } else if (bytes > UDP_HEADER_BYTES) {
            packet.get(at + UDP_HEADER_BYTES, payload, 0, bytes - UDP_HEADER_BYTES);
            if (KeyFrames.startsInDatagram(payload, bytes - UDP_HEADER_BYTES)) {
                long ageUs = socket.ageUs();
                hearer.onKeyFrame(
                        new Flow(packet.getInt(16), packet.getInt(12)), ageUs < 0 || ageUs > OLDEST_US ? 0 : ageUs);
            }
        }
    }
}
