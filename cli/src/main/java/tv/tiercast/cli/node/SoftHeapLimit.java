package tv.tiercast.cli.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import javax.management.NotificationEmitter;

/**
 * Keeps a controller's heap near what it holds. ZGC fills whatever room it is given before it collects, and what a controller
 * holds is large arrays, which cost a collection little. So the soft limit follows the heap's size after each collection. The heap
 * may still pass it, up to the hard one. An operator's own soft limit stands. See journal/blind-store.md.
 */
final class SoftHeapLimit {
    private static final String OPTION = "SoftMaxHeapSize";

    /** For a burst's garbage of about two seconds. */
    private static final long LEAST_ROOM_BYTES = 640 << 20;

    private SoftHeapLimit() {}

    static void follow() {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        VMOption.Origin origin = jvm.getVMOption(OPTION).getOrigin();
        if (origin != VMOption.Origin.DEFAULT && origin != VMOption.Origin.ERGONOMIC) {
            return;
        }
        Runnable set = () -> jvm.setVMOption(
                OPTION, Long.toString(of(heldBytes(), Runtime.getRuntime().maxMemory())));
        set.run();
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            if (collector instanceof NotificationEmitter emitter
                    && !collector.getName().contains("Pauses")) {
                emitter.addNotificationListener((notification, unused) -> set.run(), null, null);
            }
        }
    }

    /** Half of what is free stays for a storm. */
    static long of(long heldBytes, long maxBytes) {
        long roomy = heldBytes + Math.max(LEAST_ROOM_BYTES, heldBytes / 2);
        return Math.min(roomy, (heldBytes + maxBytes) / 2);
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
