package tv.tiercast.forwarder.linux;

import com.google.common.collect.Iterables;
import com.sun.jna.LastErrorException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.forwarder.plane.Flow;

/**
 * Tells the upstream switch what the site joins and leaves. The kernel's own IGMP will not do: it leaves all groups
 * when the process ends, and holds back each report for some 10 ms.
 */
final class IgmpReporter {
    private static final Logger LOG = LoggerFactory.getLogger(IgmpReporter.class);
    private static final int IP_HEADER_BYTES = 24;
    private static final int ROUTER_ALERT = 0x94040000;
    private static final int ALL_ROUTERS = 0xE0000002;
    private static final int ALL_V3_ROUTERS = 0xE0000016;
    private static final int V2_REPORT = 0x16;
    private static final int V2_LEAVE = 0x17;
    private static final int V3_REPORT = 0x22;
    private static final int TO_INCLUDE = 3;
    private static final int TO_EXCLUDE = 4;
    private static final int ALLOW = 5;
    private static final int BLOCK = 6;
    private static final int RECORDS_PER_REPORT = 100;

    private final PacketSocket socket;
    private final ByteBuffer packet = ByteBuffer.allocateDirect(1_500);
    private volatile int ownAddress;
    private volatile boolean version2;

    IgmpReporter(PacketSocket socket) {
        this.socket = socket;
    }

    /** 0 if the site has none, which IGMP allows. */
    void setOwnAddress(int address) {
        ownAddress = address;
    }

    /** A host speaks the version of the querier, whose queries have 8 bytes before version 3. */
    void onQuery(int igmpBytes) {
        version2 = igmpBytes == 8;
    }

    void report(Collection<Flow> flows, boolean joins) {
        if (version2) {
            for (Flow flow : flows) {
                begin(joins ? V2_REPORT : V2_LEAVE).putInt(flow.group());
                send(joins ? flow.group() : ALL_ROUTERS);
            }
            return;
        }
        for (List<Flow> some : Iterables.partition(flows, RECORDS_PER_REPORT)) {
            begin(V3_REPORT).putInt(some.size());
            for (Flow flow : some) {
                if (flow.source() == 0) {
                    packet.putInt((joins ? TO_EXCLUDE : TO_INCLUDE) << 24).putInt(flow.group());
                } else {
                    packet.putInt((joins ? ALLOW : BLOCK) << 24 | 1)
                            .putInt(flow.group())
                            .putInt(flow.source());
                }
            }
            send(ALL_V3_ROUTERS);
        }
    }

    private ByteBuffer begin(int type) {
        return packet.clear().position(IP_HEADER_BYTES).putInt(type << 24);
    }

    private void send(int to) {
        int length = packet.position();
        packet.putInt(0, 0x46C00000 | length).putInt(4, 0x4000).putInt(8, 0x01020000);
        packet.putInt(12, ownAddress).putInt(16, to).putInt(20, ROUTER_ALERT);
        packet.putShort(10, checksum(0, IP_HEADER_BYTES));
        packet.putShort(IP_HEADER_BYTES + 2, checksum(IP_HEADER_BYTES, length));
        try {
            socket.send(packet, to);
        } catch (LastErrorException e) {
            // As good as lost on the way, and repeated like one that was.
            LOG.debug("cannot send an IGMP report", e);
        }
    }

    private short checksum(int from, int until) {
        int sum = 0;
        for (int at = from; at < until; at += 2) {
            sum += Short.toUnsignedInt(packet.getShort(at));
        }
        sum = (sum & 0xFFFF) + (sum >>> 16);
        return (short) ~(sum + (sum >>> 16));
    }
}
