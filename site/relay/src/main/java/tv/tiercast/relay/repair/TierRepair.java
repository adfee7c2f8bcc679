package tv.tiercast.relay.repair;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.ts.RtcpFeedback;
import tv.tiercast.protocol.ts.TsDatagrams;

/**
 * Repairs the tiers that clients get from the bridge, out of what the uplink has brought. That is kept only at a site whose clients
 * have lately asked. One thread shows it the uplink, and another the requests.
 */
public final class TierRepair {
    private static final long KEEP_AFTER_REQUEST_MS = 3_600_000;
    private static final long IDLE_MS = 10_000;
    private static final int MOST_STREAMS = 4_096;
    /** Of a datagram whose repair fits into a frame of Ethernet. */
    private static final int MOST_BYTES = 1_470;

    /** The site's lines, each known by its interface index. */
    public interface Lines {
        /** Whether the bridge gives it this group from this source, or from any if that is 0. */
        boolean holds(int line, GroupAddress group);

        /** Null if nothing can be sent there. */
        @Nullable
        RepairOutlet open(int line, GroupAddress group);

        LineRepairs repairsOf(int line);
    }

    private record StreamId(long address, int sender) {}

    private static final class Copies {
        final GroupAddress group;
        final SentDatagrams kept = new SentDatagrams();
        volatile long heardMs;

        Copies(GroupAddress group, long nowMs) {
            this.heardMs = nowMs;
            this.group = group;
        }
    }

    private record Asker(int line, Copies of) {}

    private static final class Service {
        final Resender resender;
        final RepairOutlet outlet;
        long askedMs;

        Service(Resender resender, RepairOutlet outlet) {
            this.resender = resender;
            this.outlet = outlet;
        }
    }

    private final Lines lines;
    private final IntSupplier random;
    private final Map<StreamId, Copies> streams = new ConcurrentHashMap<>();
    private final Map<Asker, Service> services = new HashMap<>();
    private volatile boolean wanted;
    private long askedMs;

    public TierRepair(Lines lines, IntSupplier random) {
        this.lines = lines;
        this.random = random;
    }

    public boolean isWanted() {
        return wanted;
    }

    /** Call it only while it {@link #isWanted}. */
    public void onDatagram(long address, int source, byte[] data, int length, long nowMs) {
        if (length > MOST_BYTES
                || !TsDatagrams.isRtp(data, length)
                || !TsDatagrams.hasPacketAt(data, length, TsDatagrams.firstPacketAt(data, length))) {
            return;
        }
        Copies copies = streams.computeIfAbsent(
                new StreamId(address, TsDatagrams.rtpSender(data)),
                id -> streams.size() < MOST_STREAMS ? new Copies(new GroupAddress(address, source), nowMs) : null);
        if (copies != null && copies.group.source() == source) {
            copies.heardMs = nowMs;
            synchronized (copies) {
                copies.kept.add(ByteBuffer.wrap(data), 0, length, nowMs);
            }
        }
    }

    /** The address is the group and port of the stream, whose next port the request was sent to. */
    public void onNack(int line, long address, RtcpFeedback.Nack nack, long nowMs) {
        wanted = true;
        askedMs = nowMs;
        Copies copies = streams.get(new StreamId(address, nack.stream()));
        if (copies == null || !(lines.holds(line, copies.group) || lines.holds(line, new GroupAddress(address, 0)))) {
            return;
        }
        Service service = services.computeIfAbsent(new Asker(line, copies), asker -> {
            RepairOutlet outlet = lines.open(line, copies.group);
            return outlet == null ? null : new Service(new Resender(lines.repairsOf(line), random.getAsInt()), outlet);
        });
        if (service != null) {
            service.askedMs = nowMs;
            synchronized (copies) {
                for (int number : nack.numbers()) {
                    SentDatagrams.Kept datagram = copies.kept.find(number, nowMs);
                    boolean unused =
                            datagram != null && service.resender.resend(datagram, copies.kept, service.outlet, nowMs);
                }
            }
        }
    }

    /** Call it about once a second, on the requests' thread. */
    public void tend(long nowMs) {
        wanted = wanted && nowMs - askedMs < KEEP_AFTER_REQUEST_MS;
        streams.values().removeIf(copies -> nowMs - copies.heardMs > 2 * SentDatagrams.KEEP_MS);
        services.values().removeIf(service -> {
            boolean idle = nowMs - service.askedMs >= IDLE_MS;
            if (idle) {
                service.outlet.close();
            }
            return idle;
        });
    }
}
