package tv.tiercast.cli.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.function.LongSupplier;
import javax.management.NotificationEmitter;
import javax.management.NotificationListener;
import tv.tiercast.cli.HeapHeadroom;

/**
 * Gives a controller's garbage the room that its audience's worst burst needs, and no more, since ZGC fills all the room that it
 * has. The audience comes long before its burst, so that memory is taken in calm. A room that grew with the garbage would be
 * taken in the burst, and stall it. An operator's own soft limit stands. See journal/a-records-way.md.
 */
final class SoftHeapLimit {
    private static final String OPTION = "SoftMaxHeapSize";
    private static final long LEAST_ROOM_BYTES = 640 << 20;
    /** A viewer holds some 250. When a third of them change channel within ten seconds, the rest lasts for about four. */
    private static final long BYTES_PER_VIEWER = 1_300;
    /** Of memory at each asking, since a virtual machine's disk and network suffer while it takes much. */
    private static final long STEP_BYTES = 16 << 20;

    private final long maxBytes;
    private final LongSupplier suppliedBytes;
    private volatile LongSupplier viewers = () -> 0;
    private volatile long heldBytes;
    private volatile long ownBytes = Long.MAX_VALUE;

    /** @param suppliedBytes the memory that has been taken so far */
    SoftHeapLimit(long maxBytes, LongSupplier suppliedBytes) {
        this.maxBytes = maxBytes;
        this.suppliedBytes = suppliedBytes;
    }

    void makeRoomFor(LongSupplier audience) {
        viewers = audience;
    }

    /** The memory that should have been taken by now. Any thread may call it. */
    long dueBytes() {
        long wanted = wantedBytes();
        return Math.min(wanted + HeapHeadroom.aheadOf(wanted), suppliedBytes.getAsLong() + STEP_BYTES);
    }

    /**
     * Until the memory has come, the heap is collected more often. A collection costs by what is held, so there is always as
     * much room again. Half of what is free stays for a storm.
     */
    long bytes() {
        long held = heldBytes;
        long supplied = suppliedBytes.getAsLong();
        long readyBytes = Math.min(wantedBytes(), supplied - HeapHeadroom.aheadOf(supplied));
        return Math.min(Math.max(held + Math.max(held, LEAST_ROOM_BYTES), readyBytes), (held + maxBytes) / 2);
    }

    void onCollected(long leftBytes) {
        heldBytes = leftBytes;
    }

    private long wantedBytes() {
        return Math.min(ownBytes, BYTES_PER_VIEWER * viewers.getAsLong());
    }

    /** Sets the JVM's limit from now on. */
    void follow() {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        VMOption option = jvm.getVMOption(OPTION);
        if (option.getOrigin() != VMOption.Origin.DEFAULT && option.getOrigin() != VMOption.Origin.ERGONOMIC) {
            ownBytes = Long.parseLong(option.getValue());
            return;
        }
        jvm.setVMOption(OPTION, Long.toString(bytes()));
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            // Where ZGC has generations, only a major cycle shows what is held.
            if (collector instanceof NotificationEmitter emitter
                    && collector.getName().matches(".*(?<!Minor) Cycles")) {
                NotificationListener listener = (notification, unused) -> {
                    onCollected(leftBytes());
                    jvm.setVMOption(OPTION, Long.toString(bytes()));
                };
                emitter.addNotificationListener(listener, null, null);
            }
        }
    }

    private static long leftBytes() {
        long bytes = 0;
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            MemoryUsage collected = pool.getCollectionUsage();
            bytes += collected == null ? 0 : collected.getUsed();
        }
        return bytes;
    }
}
