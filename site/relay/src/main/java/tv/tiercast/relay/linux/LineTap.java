package tv.tiercast.relay.linux;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.jna.LastErrorException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.forwarder.linux.PacketFilter;
import tv.tiercast.forwarder.linux.PacketSocket;

/**
 * Hears one kind of packet from every interface before the forwarder's rules drop it, on a thread of its own. All interfaces share
 * the socket's buffer, so the kernel is told to drop what comes from one that floods it.
 */
final class LineTap {
    private static final Logger LOG = LoggerFactory.getLogger(LineTap.class);
    private static final long PERIOD_NANOS = SECONDS.toNanos(1);
    private static final int MUTED_PERIODS = 5;

    /** So many boxes behind an access node may say as much as one whole line. */
    private static final int BOXES_PER_ALLOWANCE = 25;

    interface Reader {
        /** Is shown a packet from its IP header on, and must ask {@link #admits} before it acts on it. */
        void onPacket(int interfaceIndex, ByteBuffer packet);

        /** About once a second. */
        default void onPeriod() {}
    }

    final PacketSocket socket;
    private final Function<Set<Integer>, PacketFilter> filterWithout;
    private final int mostInPeriod;
    private final ByteBuffer heard = ByteBuffer.allocateDirect(1 << 16);
    private final Map<Integer, Integer> inPeriod = new HashMap<>();
    private final Map<Integer, Integer> mutedPeriods = new HashMap<>();
    private volatile Set<Integer> muted = Set.of();
    private final IntUnaryOperator boxesAt;

    /** @param boxesAt by interface; 0 unless it leads to an access node */
    LineTap(Function<Set<Integer>, PacketFilter> filterWithout, int mostPerSecond, IntUnaryOperator boxesAt) {
        this.boxesAt = boxesAt;
        this.filterWithout = filterWithout;
        this.mostInPeriod = mostPerSecond;
        socket = new PacketSocket(0, filterWithout.apply(Set.of()));
    }

    void listen(String name, Reader reader) {
        Thread thread = new Thread(() -> read(reader), name);
        thread.setDaemon(true);
        thread.start();
    }

    /** The interfaces that are not heard at present. */
    Set<Integer> muted() {
        return muted;
    }

    /** Counts so much against the interface, and mutes it if that is too much. */
    boolean admits(int index, int weight) {
        boolean within = inPeriod.merge(index, weight, Integer::sum)
                <= mostInPeriod * (1 + boxesAt.applyAsInt(index) / BOXES_PER_ALLOWANCE);
        if (!within) {
            mutedPeriods.put(index, MUTED_PERIODS);
            renewFilter();
        }
        return within;
    }

    /** Only its own thread may call it. */
    void renewFilter() {
        muted = Set.copyOf(mutedPeriods.keySet());
        try {
            socket.setFilter(filterWithout.apply(muted));
        } catch (LastErrorException e) {
            LOG.debug("the kernel takes no filter for {} interfaces, so they are dropped here", muted.size(), e);
        }
    }

    private void read(Reader reader) {
        for (long periodNanos = System.nanoTime(); ; ) {
            int index = socket.receiveFromAny(heard);
            if (System.nanoTime() - periodNanos >= PERIOD_NANOS) {
                periodNanos = System.nanoTime();
                inPeriod.clear();
                mutedPeriods.replaceAll((each, left) -> left - 1);
                if (mutedPeriods.values().removeIf(left -> left == 0)) {
                    renewFilter();
                }
                reader.onPeriod();
            }
            if (index != 0 && !muted.contains(index)) {
                reader.onPacket(index, heard);
            }
        }
    }
}
