package tv.tiercast.cli.node;

import com.sun.management.GarbageCollectionNotificationInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import javax.management.NotificationEmitter;
import javax.management.NotificationListener;
import javax.management.openmbean.CompositeData;

/**
 * Gives a controller's garbage as much room as keeps collections cheap, and no more, since ZGC fills all the room that it has.
 * The soft limit is what the heap held after the last collection, plus a room that grows whenever collections take over a tenth
 * of the time. It never shrinks, as the memory is kept anyway. An operator's own soft limit stands. See journal/blind-store.md.
 */
final class SoftHeapLimit {
    private static final String OPTION = "SoftMaxHeapSize";
    private static final long FIRST_ROOM_BYTES = 640 << 20;

    private final long maxBytes;
    private long roomBytes = FIRST_ROOM_BYTES;
    private long lastAtMs;
    private long lastSpentMs;
    private volatile long bytes;

    SoftHeapLimit(long maxBytes) {
        this.maxBytes = maxBytes;
        this.bytes = Math.min(FIRST_ROOM_BYTES, maxBytes / 2);
    }

    /** Any thread may call it. */
    long bytes() {
        return bytes;
    }

    /** Sets the JVM's limit from now on. */
    void follow() {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        VMOption option = jvm.getVMOption(OPTION);
        if (option.getOrigin() != VMOption.Origin.DEFAULT && option.getOrigin() != VMOption.Origin.ERGONOMIC) {
            bytes = Long.parseLong(option.getValue());
            return;
        }
        jvm.setVMOption(OPTION, Long.toString(bytes));
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            // Where ZGC has generations, only a major cycle shows what is held.
            if (collector instanceof NotificationEmitter emitter
                    && collector.getName().matches(".*(?<!Minor) Cycles")) {
                NotificationListener listener = (notification, unused) -> {
                    String cause = GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData())
                            .getGcCause();
                    onCollected(
                            cause.startsWith("Allocation") || cause.equals("High Usage"),
                            heldBytes(),
                            collector.getCollectionTime(),
                            ManagementFactory.getRuntimeMXBean().getUptime());
                    jvm.setVMOption(OPTION, Long.toString(bytes));
                };
                emitter.addNotificationListener(listener, null, null);
            }
        }
    }

    /**
     * @param forRoom lack of room has caused it, and not the timer or the start
     * @param spentMs on all collections so far
     */
    void onCollected(boolean forRoom, long heldBytes, long spentMs, long atMs) {
        long apartMs = atMs - lastAtMs;
        if (forRoom && 10 * (spentMs - lastSpentMs) > apartMs) {
            roomBytes = Math.min(maxBytes, roomBytes + roomBytes / 2);
        }
        lastAtMs = atMs;
        lastSpentMs = spentMs;
        // Half of what is free stays for a storm.
        bytes = Math.min(heldBytes + roomBytes, (heldBytes + maxBytes) / 2);
    }

    private static long heldBytes() {
        long bytes = 0;
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            MemoryUsage collected = pool.getCollectionUsage();
            bytes += collected == null ? 0 : collected.getUsed();
        }
        return bytes;
    }
}
