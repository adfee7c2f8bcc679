package tv.tiercast.forwarder.linux;

import static java.util.stream.Collectors.toSet;
import static tv.tiercast.forwarder.linux.IgmpPackets.IP_HEADER_BYTES;

import com.sun.jna.LastErrorException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.forwarder.plane.Flow;

/**
 * Tells the upstream switch what the site joins and leaves. The kernel's own IGMP will not do: it leaves all groups
 * when the process ends, and holds back each report for some 10 ms.
 */
final class IgmpReporter {
    private static final Logger LOG = LoggerFactory.getLogger(IgmpReporter.class);
    private static final int ALL_ROUTERS = 0xE0000002;
    private static final int ALL_V3_ROUTERS = 0xE0000016;
    private static final int V2_REPORT = 0x16;
    private static final int V2_LEAVE = 0x17;
    private static final int V3_REPORT = 0x22;
    private static final int TO_INCLUDE = 3;
    private static final int TO_EXCLUDE = 4;
    private static final int ALLOW = 5;
    private static final int BLOCK = 6;
    private static final int FULL_REPORT_BYTES = 1_200;
    private static final long QUERIER_PRESENT_NANOS = TimeUnit.SECONDS.toNanos(260);

    private record GroupRecord(int type, int group, List<Integer> sources) {}

    private final PacketSocket socket;
    private final int vlan;
    private final ByteBuffer packet = ByteBuffer.allocateDirect(1 << 16);
    private volatile int ownAddress;
    private IgmpVersion version = IgmpVersion.UNKNOWN;
    private boolean justQueried;
    private long queriedNanos;

    IgmpReporter(PacketSocket socket, int vlan) {
        this.vlan = vlan;
        this.socket = socket;
    }

    /** 0 if the site has none, which IGMP allows. */
    void setOwnAddress(int address) {
        ownAddress = address;
    }

    /** What the kernel remembers. It may have been read just before a query, and then waits for the next reading. */
    synchronized void setVersion(IgmpVersion remembered) {
        if (!justQueried) {
            version = remembered;
        }
        justQueried = false;
    }

    /** For an uplink whose kernel remembers nothing. */
    synchronized void forgetOldQuerier() {
        if (System.nanoTime() - queriedNanos > QUERIER_PRESENT_NANOS) {
            version = IgmpVersion.UNKNOWN;
        }
    }

    /**
     * The answer to this very query must be in its version. Queries have 8 bytes before version 3. One about a single
     * group says nothing of the version (RFC 3376, 7.2.1), since any switch on the way may send it.
     */
    synchronized void onGeneralQuery(int igmpBytes) {
        if (igmpBytes == 8 ? version != IgmpVersion.V2 : version == IgmpVersion.UNKNOWN) {
            version = igmpBytes == 8 ? IgmpVersion.V2 : IgmpVersion.V3;
            justQueried = true;
        }
        if (igmpBytes == 8 || version != IgmpVersion.V2) {
            queriedNanos = System.nanoTime();
        }
    }

    /**
     * Until a query has been heard, it speaks both versions. But version 2 asks for all of a group's senders, so a flow
     * with a source gets it only once version 3 has brought nothing.
     */
    synchronized void join(Collection<Flow> flows, boolean areSilent) {
        if (version != IgmpVersion.V2) {
            sendVersion3(flows.stream()
                    .map(flow -> flow.source() == 0
                            ? new GroupRecord(TO_EXCLUDE, flow.group(), List.of())
                            : new GroupRecord(ALLOW, flow.group(), List.of(flow.source())))
                    .toList());
        }
        for (Flow flow : flows) {
            if (version == IgmpVersion.V2 || (version == IgmpVersion.UNKNOWN && (areSilent || flow.source() == 0))) {
                begin(V2_REPORT).putInt(flow.group());
                send(flow.group());
            }
        }
    }

    /** Says nothing that would also stop one of the kept flows, even if that leaves an unwanted sender flowing. */
    synchronized void leave(Collection<Flow> flows, Set<Flow> kept) {
        if (version != IgmpVersion.V2) {
            List<GroupRecord> records = new ArrayList<>();
            for (Flow flow : flows) {
                if (flow.source() == 0) {
                    List<Integer> sources = kept.stream()
                            .filter(other -> other.group() == flow.group())
                            .map(Flow::source)
                            .toList();
                    records.add(new GroupRecord(TO_INCLUDE, flow.group(), sources));
                } else if (!kept.contains(flow.fromAnySource())) {
                    records.add(new GroupRecord(BLOCK, flow.group(), List.of(flow.source())));
                }
            }
            sendVersion3(records);
        }
        if (version != IgmpVersion.V3) {
            Set<Integer> keptGroups = kept.stream().map(Flow::group).collect(toSet());
            flows.stream().map(Flow::group).distinct().forEach(group -> {
                if (!keptGroups.contains(group)) {
                    begin(V2_LEAVE).putInt(group);
                    send(ALL_ROUTERS);
                }
            });
        }
    }

    private void sendVersion3(List<GroupRecord> records) {
        int inReport = 0;
        for (int next = 0; next < records.size(); next++) {
            if (inReport == 0) {
                begin(V3_REPORT).putInt(0);
            }
            GroupRecord record = records.get(next);
            packet.putInt(record.type << 24 | record.sources.size()).putInt(record.group);
            record.sources.forEach(packet::putInt);
            packet.putInt(IP_HEADER_BYTES + 4, ++inReport);
            if (packet.position() >= FULL_REPORT_BYTES || next == records.size() - 1) {
                send(ALL_V3_ROUTERS);
                inReport = 0;
            }
        }
    }

    private ByteBuffer begin(int type) {
        return packet.clear().position(IP_HEADER_BYTES).putInt(type << 24);
    }

    private void send(int to) {
        IgmpPackets.seal(packet, ownAddress, to);
        try {
            socket.sendOnVlan(packet, to, vlan);
        } catch (LastErrorException e) {
            // As good as lost on the way, and repeated like one that was.
            LOG.debug("cannot send an IGMP report", e);
        }
    }
}
