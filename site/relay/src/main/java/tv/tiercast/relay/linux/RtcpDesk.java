package tv.tiercast.relay.linux;

import static tv.tiercast.relay.linux.LineStream.nowMs;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.forwarder.linux.PacketFilter;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.MulticastSwitch.Entry;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.ts.RtcpFeedback;
import tv.tiercast.relay.play.DropLog;
import tv.tiercast.relay.repair.LineRepairs;
import tv.tiercast.relay.repair.RepairOutlet;
import tv.tiercast.relay.repair.TierRepair;
import tv.tiercast.runtime.OperationFailedException;

/**
 * Takes the lines' RTCP to the streams that it is about. It is read at the port, which a sender cannot forge, and repairs leave by
 * that port alone. Only RTCP to a group, or to an address that streams come from, is read, and so no home's own calls.
 */
final class RtcpDesk implements LineTap.Reader, TierRepair.Lines {
    private static final Logger LOG = LoggerFactory.getLogger(RtcpDesk.class);
    private static final int MOST_PER_SECOND = 1_000;
    private static final int MOST_TARGETS = 200;
    private static final int UDP_HEADER_BYTES = 8;

    private record StreamId(int line, int sender) {}

    final TierRepair tiers =
            new TierRepair(this, () -> ThreadLocalRandom.current().nextInt());
    private final Set<Integer> targets = ConcurrentHashMap.newKeySet();
    private final LineTap tap;
    private final Map<StreamId, LineStream> streams = new ConcurrentHashMap<>();
    private final Map<Integer, LineRepairs> repairsByLine = new ConcurrentHashMap<>();
    private final DropLog malformed = new DropLog("Malformed RTCP was dropped, in datagrams from each line");
    private final IntFunction<@Nullable String> portAt;
    private final Supplier<Set<Entry>> held;
    private volatile boolean serves;
    private int filteredTargets;

    /**
     * @param portAt null for an interface that is no line
     * @param held what the bridge gives the lines
     */
    RtcpDesk(IntFunction<@Nullable String> portAt, Supplier<Set<Entry>> held, IntUnaryOperator boxesAt) {
        this.tap = new LineTap(muted -> PacketFilter.rtcpExceptFrom(muted, targets), MOST_PER_SECOND, boxesAt);
        this.portAt = portAt;
        this.held = held;
    }

    void start() {
        tap.listen("rtcp", this);
    }

    void setServing(boolean serving) {
        serves = serving;
    }

    /** Streams come from this address. */
    void addTarget(int address) {
        if (address != 0 && targets.size() < MOST_TARGETS) {
            targets.add(address);
        }
    }

    /** Returns what takes it off again. */
    Runnable register(int line, int sender, LineStream stream) {
        StreamId id = new StreamId(line, sender);
        streams.put(id, stream);
        return () -> streams.remove(id, stream);
    }

    @Override
    public void onPacket(int index, ByteBuffer packet) {
        String port = portAt.apply(index);
        if (!tap.admits(index, 1) || port == null) {
            return;
        }
        // The filter has read as far as the payload.
        int udp = (packet.get(0) & 0xF) * 4;
        int end = udp + packet.getChar(udp + 4);
        RtcpFeedback feedback = end > packet.limit() || end < udp + UDP_HEADER_BYTES
                ? null
                : RtcpFeedback.parse(packet.limit(end).position(udp + UDP_HEADER_BYTES));
        if (feedback == null) {
            malformed.count(port, 1);
            return;
        }
        repairsOf(index).onRtcp(); // in a standby too, or the first loss after its takeover would stay
        if (!serves) {
            return;
        }
        for (RtcpFeedback.Reception report : feedback.receptions()) {
            LineStream stream = streams.get(new StreamId(index, report.stream()));
            if (stream != null) {
                stream.onReport(report);
            }
        }
        for (RtcpFeedback.Nack nack : feedback.nacks()) {
            LineStream stream = streams.get(new StreamId(index, nack.stream()));
            if (stream != null) {
                stream.onNack(nack.numbers());
            } else if (!targets.contains(packet.getInt(16))) {
                long address = Integer.toUnsignedLong(packet.getInt(16)) << 16 | (char) (packet.getChar(udp + 2) - 1);
                tiers.onNack(index, address, nack, nowMs());
            }
        }
    }

    @Override
    public void onPeriod() {
        tiers.tend(nowMs());
        if (filteredTargets != targets.size()) {
            filteredTargets = targets.size();
            tap.renewFilter();
        }
        malformed.tend(nowMs());
    }

    @Override
    public boolean holds(int line, GroupAddress group) {
        String port = portAt.apply(line);
        return port != null && held.get().contains(new Entry(port, new Flow(group.group(), group.source())));
    }

    @Override
    public @Nullable RepairOutlet open(int line, GroupAddress group) {
        try {
            LineSocket socket = new LineSocket(line, group);
            return new RepairOutlet() {
                @Override
                public ByteBuffer buffer() {
                    return SendBuffer.ofThisThread().bytes;
                }

                @Override
                public boolean send(int bytes) {
                    return socket.trySendOne(SendBuffer.ofThisThread().at, bytes);
                }

                @Override
                public void close() {
                    socket.close();
                }
            };
        } catch (OperationFailedException e) {
            LOG.debug("cannot send repairs of {}", group, e);
            return null;
        }
    }

    @Override
    public LineRepairs repairsOf(int line) {
        return repairsByLine.computeIfAbsent(line, first -> new LineRepairs());
    }
}
