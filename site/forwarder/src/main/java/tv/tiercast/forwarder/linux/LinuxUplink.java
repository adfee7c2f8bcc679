package tv.tiercast.forwarder.linux;

import com.sun.jna.LastErrorException;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.Flow;
import tv.tiercast.forwarder.plane.SwitchDriver.NamedUplink;
import tv.tiercast.runtime.OperationFailedException;

/** An interface of this machine that is a driven switch's uplink. It changes nothing in the kernel, and so does its own counting. */
public final class LinuxUplink implements NamedUplink {
    private static final int ALL_LINK_LOCAL = 0xE00000;

    /** Ethernet, IP and UDP. */
    private static final int HEADER_BYTES = 42;

    private static final int MOST_FLOWS = 65_536;
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final String name;
    private final int vlan;
    private final KernelLinks links;
    private final PacketRing ring;
    private final UplinkTap tap;
    /** By group << 32 | source. */
    private final Long2LongOpenHashMap bytes = new Long2LongOpenHashMap();

    private final Long2LongOpenHashMap sweptBytes = new Long2LongOpenHashMap();
    private long sweptNanos = System.nanoTime();
    private volatile @Nullable Tap reader;

    /** @param vlan the tag that television has on the wire, or 0 for none */
    public LinuxUplink(String name, int vlan) {
        LinuxBridge.requireLinux();
        this.name = name;
        this.vlan = vlan;
        links = new KernelLinks();
        try {
            int index = index();
            ring = new PacketRing(index, vlan);
            tap = new UplinkTap(index, Set.of(), PacketFilter.igmpOf(vlan), vlan);
        } catch (RuntimeException e) {
            links.close();
            throw e;
        }
        ring.showTo(new Counter());
    }

    public boolean isOn(String otherName, int otherVlan) {
        return name.equals(otherName) && vlan == otherVlan;
    }

    /** Follows an interface that has vanished and returned, and a querier that has been replaced. Call it about once a second. */
    public void tend() {
        int index = index();
        try {
            tap.bindTo(index);
            ring.bindTo(index);
        } catch (LastErrorException e) {
            throw new OperationFailedException("cannot listen: " + e.getMessage(), e);
        }
        tap.reporter.forgetOldQuerier();
    }

    @Override
    public void listen(Listener listener) {
        tap.listen(listener);
    }

    @Override
    public void tap(Tap next) {
        reader = next;
    }

    @Override
    public void join(Collection<Flow> flows) {
        tap.reporter.join(flows, false);
    }

    @Override
    public void joinSilent(Collection<Flow> flows) {
        tap.reporter.join(flows, true);
    }

    @Override
    public void leave(Collection<Flow> flows, Set<Flow> kept) {
        tap.reporter.leave(flows, kept);
    }

    @Override
    public synchronized Map<Flow, Long> receivedBytes() {
        if (System.nanoTime() - sweptNanos > IDLE_NANOS / 2) {
            sweptNanos = System.nanoTime();
            bytes.long2LongEntrySet().removeIf(each -> each.getLongValue() == sweptBytes.get(each.getLongKey()));
            sweptBytes.clear();
            sweptBytes.putAll(bytes);
        }
        Map<Flow, Long> counts = new HashMap<>();
        bytes.forEach((key, count) -> counts.put(new Flow((int) (key >>> 32), (int) key), count));
        return counts;
    }

    @Override
    public long countsLagUs() {
        return ring.lagUs();
    }

    @Override
    public void close() {
        tap.close();
        ring.close();
        links.close();
    }

    private int index() {
        KernelLinks.State link = links.read(name);
        if (link == null) {
            throw new OperationFailedException("this machine has no such interface");
        }
        return link.index();
    }

    private synchronized void count(int group, int source, int length) {
        long key = (long) group << 32 | Integer.toUnsignedLong(source);
        if (group >>> 8 != ALL_LINK_LOCAL && (bytes.size() < MOST_FLOWS || bytes.containsKey(key))) {
            bytes.addTo(key, length + HEADER_BYTES);
        }
    }

    private final class Counter implements Tap {
        @Override
        public void onDatagram(long address, int source, byte[] data, int length, boolean whole, long atUs) {
            count((int) (address >>> 16), source, length);
            Tap next = reader;
            if (next != null) {
                next.onDatagram(address, source, data, length, whole, atUs);
            }
        }

        @Override
        public void onSkipped() {
            Tap next = reader;
            if (next != null) {
                next.onSkipped();
            }
        }
    }
}
