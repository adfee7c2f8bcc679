package tv.tiercast.relay.linux;

import static tv.tiercast.forwarder.linux.IgmpPackets.IP_HEADER_BYTES;

import com.sun.jna.LastErrorException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.forwarder.linux.IgmpPackets;
import tv.tiercast.forwarder.linux.PacketFilter;
import tv.tiercast.relay.box.IgmpRecord;

/** Hears every interface's IGMP, and sends queries. */
final class IgmpSocket {
    private static final Logger LOG = LoggerFactory.getLogger(IgmpSocket.class);
    private static final int ALL_HOSTS = 0xE0000001;
    private static final int QUERY = 0x11;

    /** A robustness of 2, and IGMP's usual interval of 125 s, which the bridge's own queries state too. */
    private static final int QUERIER_SETTINGS = 2 << 24 | 125 << 16;

    /** Reports and their records. A home with 64 screens that all answer a query stays below it. */
    private static final int MOST_PER_SECOND = 500;

    interface Hearer {
        void onReport(int interfaceIndex, List<IgmpRecord> records);

        /** IGMP of a VLAN has come, and is not read. */
        void onTagged(int interfaceIndex);
    }

    private final LineTap tap;
    private final ByteBuffer query = ByteBuffer.allocateDirect(64);

    IgmpSocket(IntUnaryOperator boxesAt) {
        tap = new LineTap(PacketFilter::igmpExceptFrom, MOST_PER_SECOND, boxesAt);
    }

    void listen(Hearer hearer) {
        tap.listen("igmp", (index, packet) -> read(index, packet, hearer));
    }

    /** The interfaces that are not heard at present. */
    Set<Integer> muted() {
        return tap.muted();
    }

    /** To all hosts even if it is about one group, since older Linux takes nothing else from 0.0.0.0. One thread calls it. */
    void query(int interfaceIndex, int from, int group, int answerWithinMs, int version) {
        query.clear().position(IP_HEADER_BYTES);
        query.putInt(QUERY << 24 | (answerWithinMs / 100) << 16).putInt(group);
        if (version == 3) {
            query.putInt(QUERIER_SETTINGS);
        }
        IgmpPackets.seal(query, from, ALL_HOSTS);
        try {
            tap.socket.send(query, ALL_HOSTS, interfaceIndex);
        } catch (LastErrorException e) {
            LOG.debug("cannot send a query, which is as if it were lost", e);
        }
    }

    private void read(int index, ByteBuffer packet, Hearer hearer) {
        List<IgmpRecord> records = IgmpRecord.allIn(packet);
        if (!tap.admits(index, 1 + records.size())) {
            return;
        }
        if (packet.limit() == PacketFilter.TAGGED_BYTES) {
            hearer.onTagged(index);
        } else if (!records.isEmpty()) {
            hearer.onReport(index, records);
        }
    }
}
