package tv.tiercast.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.SealedChannel;

/**
 * The conditions between machines. The world has one address space: any machine may take any free
 * address, such as {@code Address.loopback(7000)}. One way takes 50 to 150 microseconds at first.
 */
public final class SimNetwork {
    /** Sees what one machine sends to another. Returns it, other bytes, or null to drop it. */
    public interface Tap {
        byte @Nullable [] pass(Machine from, Machine to, byte[] bytes);
    }

    /** A block on traffic. Blocks may overlap; traffic flows once all of them are healed. */
    public interface Partition {
        void heal();
    }

    /** The shares of datagrams that are lost, repeated and late, and how late at most. */
    public record DatagramFaults(double lost, double repeated, double late, Duration latest) {
        public static final DatagramFaults NONE = new DatagramFaults(0, 0, 0, Duration.ZERO);
    }

    private final SimEventQueue timeline;
    private final SplittableRandom random;
    private final AddressBook addresses = new AddressBook();
    private final List<List<SimRoute>> routes = new ArrayList<>();
    private final List<Partition> partitions = new ArrayList<>();
    private DatagramFaults datagramFaults = DatagramFaults.NONE;
    private DatagramFaults sealedFaults = DatagramFaults.NONE;
    private boolean paces;
    private Tap linkTap = (from, to, bytes) -> bytes;
    private Tap frameTap = (from, to, bytes) -> bytes;
    private Tap frameWatcher = (from, to, bytes) -> bytes;
    private Tap datagramTap = (from, to, bytes) -> bytes;

    SimNetwork(SimEventQueue timeline, SplittableRandom random) {
        this.timeline = timeline;
        this.random = random;
    }

    /** Adds half of the round trip to each direction between the two machines. */
    public void setRoundTrip(Machine one, Machine other, Duration roundTrip) {
        route(one, other).setDelayNanos(roundTrip.toNanos() / 2);
        route(other, one).setDelayNanos(roundTrip.toNanos() / 2);
    }

    /** Paces the links of nodes that start from now on. Otherwise frames stay whole and in order, so that taps can read them. */
    public void paceLinks() {
        paces = true;
    }

    boolean paces() {
        return paces;
    }

    /** The links between the two machines share this rate in each direction, with a queue of any length. */
    public void setKbps(Machine one, Machine other, long kbps) {
        route(one, other).setKbps(kbps);
        route(other, one).setKbps(kbps);
    }

    /** Silently stalls links and drops datagrams, both ways, between the two sides. */
    public Partition partition(Collection<Machine> side, Collection<Machine> otherSide) {
        Partition there = blockOneWay(side, otherSide);
        Partition back = blockOneWay(otherSide, side);
        return () -> {
            there.heal();
            back.heal();
        };
    }

    public Partition partition(Machine one, Machine other) {
        return partition(List.of(one), List.of(other));
    }

    /** Blocks only what {@code senders} send to {@code receivers}. */
    public Partition blockOneWay(Collection<Machine> senders, Collection<Machine> receivers) {
        List<SimRoute> blocked = new ArrayList<>();
        for (Machine from : senders) {
            receivers.stream().filter(to -> to != from).forEach(to -> blocked.add(route(from, to)));
        }
        blocked.forEach(SimRoute::block);
        Partition partition = () -> {
            blocked.forEach(SimRoute::unblock);
            blocked.clear();
        };
        partitions.add(partition);
        return partition;
    }

    public void healAll() {
        partitions.forEach(Partition::heal);
        partitions.clear();
    }

    /** Resets every link between the two machines, losing the frames under way. */
    public void resetLinks(Machine one, Machine other) {
        route(one, other).links().forEach(SimLink::reset);
    }

    public void setDatagramFaults(DatagramFaults faults) {
        datagramFaults = faults;
    }

    /** For sealed datagrams alone, in place of those of {@link #setDatagramFaults}. */
    public void setSealedFaults(DatagramFaults faults) {
        sealedFaults = faults;
    }

    /** It sees the frames of links alone, after the one of {@link #tapFrames}. */
    public void tapLinks(Tap tap) {
        linkTap = tap;
    }

    /** It sees the frames of links, and those in sealed datagrams. */
    public void tapFrames(Tap tap) {
        frameTap = tap;
    }

    /** Sets a second tap, which sees frames before the one of {@link #tapFrames} does. */
    public void watchFrames(Tap watcher) {
        frameWatcher = watcher;
    }

    public void tapDatagrams(Tap tap) {
        datagramTap = tap;
    }

    SimRoute route(Machine from, Machine to) {
        while (routes.size() <= from.index()) {
            routes.add(new ArrayList<>());
        }
        List<SimRoute> row = routes.get(from.index());
        while (row.size() <= to.index()) {
            row.add(new SimRoute(timeline, random, from));
        }
        return row.get(to.index());
    }

    AddressBook addresses() {
        return addresses;
    }

    byte @Nullable [] passFrame(Machine from, Machine to, byte[] frame) {
        byte[] tapped = tapFrame(from, to, frame);
        return tapped == null ? null : linkTap.pass(from, to, tapped);
    }

    private byte @Nullable [] tapFrame(Machine from, Machine to, byte[] frame) {
        byte[] seen = frameWatcher.pass(from, to, frame);
        return seen == null ? null : frameTap.pass(from, to, seen);
    }

    private byte @Nullable [] passDatagram(Machine from, Machine to, byte[] sent) {
        byte[] data = SealedChannel.isOne(sent, sent.length)
                ? ClearSealer.withFrame(sent, frame -> tapFrame(from, to, frame))
                : sent;
        return data == null ? null : datagramTap.pass(from, to, data);
    }

    /** Carries one datagram, perhaps never or twice. */
    void carry(SimPort from, SimPort to, byte[] sent) {
        SimRoute route = route(from.machine(), to.machine());
        byte[] data = passDatagram(from.machine(), to.machine(), sent);
        DatagramFaults faults = SealedChannel.isOne(sent, sent.length) && !sealedFaults.equals(DatagramFaults.NONE)
                ? sealedFaults
                : datagramFaults;
        if (data == null || route.isBlocked() || happens(faults.lost())) {
            return;
        }
        for (int copies = happens(faults.repeated()) ? 2 : 1; copies > 0; copies--) {
            long lateNanos =
                    happens(faults.late()) ? random.nextLong(faults.latest().toNanos() + 1) : 0;
            timeline.at(timeline.nowNanos() + route.drawDelayNanos() + lateNanos, () -> {
                SimPort port = addresses.port(to.socketAddress());
                if (port != null) {
                    port.receive(from.socketAddress(), data);
                }
            });
        }
    }

    private boolean happens(double share) {
        return share > 0 && random.nextDouble() < share;
    }
}
