package tv.tiercast.relay.linux;

import static java.util.concurrent.TimeUnit.SECONDS;
import static tv.tiercast.forwarder.linux.IgmpPackets.IP_HEADER_BYTES;

import com.sun.jna.LastErrorException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.forwarder.linux.IgmpPackets;
import tv.tiercast.forwarder.linux.PacketFilter;
import tv.tiercast.forwarder.linux.PacketSocket;
import tv.tiercast.relay.box.IgmpRecord;

/**
 * Hears every interface's IGMP before the forwarder's rules drop it, on a thread of its own, and sends queries. All
 * interfaces share the socket's buffer, so the kernel is told to drop what comes from one that floods it.
 */
final class IgmpSocket {
    private static final Logger LOG = LoggerFactory.getLogger(IgmpSocket.class);
    private static final int ALL_HOSTS = 0xE0000001;
    private static final int QUERY = 0x11;

    /** A robustness of 2, and IGMP's usual interval of 125 s, which the bridge's own queries state too. */
    private static final int QUERIER_SETTINGS = 2 << 24 | 125 << 16;

    /** Reports and their records, in each period. A home with 64 screens that all answer a query stays below it. */
    private static final int MOST_IN_PERIOD = 500;

    private static final long PERIOD_NANOS = SECONDS.toNanos(1);
    private static final int MUTED_PERIODS = 5;

    interface Hearer {
        void onReport(int interfaceIndex, List<IgmpRecord> records);

        /** IGMP of a VLAN has come, and is not read. */
        void onTagged(int interfaceIndex);
    }

    private final PacketSocket socket = new PacketSocket(0, PacketFilter.igmpExceptFrom(Set.of()));
    private final ByteBuffer heard = ByteBuffer.allocateDirect(1 << 16);
    private final ByteBuffer query = ByteBuffer.allocateDirect(64);
    private final Map<Integer, Integer> inPeriod = new HashMap<>();
    private final Map<Integer, Integer> mutedPeriods = new HashMap<>();
    private volatile Set<Integer> muted = Set.of();

    void listen(Hearer hearer) {
        Thread thread = new Thread(() -> read(hearer), "igmp");
        thread.setDaemon(true);
        thread.start();
    }

    /** The interfaces that are not heard at present. */
    Set<Integer> muted() {
        return muted;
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
            socket.send(query, ALL_HOSTS, interfaceIndex);
        } catch (LastErrorException e) {
            LOG.debug("cannot send a query, which is as if it were lost", e);
        }
    }

    private void read(Hearer hearer) {
        for (long periodNanos = System.nanoTime(); ; ) {
            int index = socket.receiveFromAny(heard);
            if (System.nanoTime() - periodNanos >= PERIOD_NANOS) {
                periodNanos = System.nanoTime();
                inPeriod.clear();
                mutedPeriods.replaceAll((each, left) -> left - 1);
                if (mutedPeriods.values().removeIf(left -> left == 0)) {
                    mute();
                }
            }
            if (index == 0 || muted.contains(index)) {
                continue;
            }
            List<IgmpRecord> records = IgmpRecord.allIn(heard);
            if (inPeriod.merge(index, 1 + records.size(), Integer::sum) > MOST_IN_PERIOD) {
                mutedPeriods.put(index, MUTED_PERIODS);
                mute();
            } else if (heard.limit() == PacketFilter.TAGGED_BYTES) {
                hearer.onTagged(index);
            } else if (!records.isEmpty()) {
                hearer.onReport(index, records);
            }
        }
    }

    private void mute() {
        muted = Set.copyOf(mutedPeriods.keySet());
        try {
            socket.setFilter(PacketFilter.igmpExceptFrom(muted));
        } catch (LastErrorException e) {
            LOG.debug("the kernel takes no filter for {} interfaces, so they are dropped here", muted.size(), e);
        }
    }
}
