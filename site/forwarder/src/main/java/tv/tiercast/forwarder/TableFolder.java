package tv.tiercast.forwarder;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Release;
import tv.tiercast.runtime.Urgency;
import tv.tiercast.storage.AppendLog;
import tv.tiercast.storage.UnknownFormatException;

/**
 * The forwarder's data folder. While its disk is full, failing or hung, the forwarder delivers from memory, since the
 * controllers have every record on their own disks. When there is room again, the tables are saved anew.
 */
final class TableFolder {
    private static final Logger LOG = LoggerFactory.getLogger(TableFolder.class);
    private static final long ROOM_BYTES = 16 << 20;
    private static final long RETRY_MS = 5_000;

    private final Disk disk;
    private final AppendLog.Loops loops;
    private final Supplier<Loop> spare;
    private final long compactAfterBytes;
    private volatile TableLog log;
    // The writer's loop owns this.
    private long retryAtMs = Long.MIN_VALUE;

    /** Reads the saved tables into {@code tables}. */
    TableFolder(Platform platform, ForwarderSettings settings, Map<Integer, SavedTable> tables) throws IOException {
        disk = platform.disk(settings.folder());
        loops = new AppendLog.Loops(
                platform.newLoop(TableLog.NAME + "-sync", Urgency.STEERING),
                platform.newLoop(TableLog.NAME + "-upkeep"));
        spare = Suppliers.memoize(() -> platform.newLoop(TableLog.NAME + "-spare"));
        compactAfterBytes = settings.compactAfterBytes();
        log = new TableLog(compactAfterBytes, spare);
        try {
            log.open(loops, disk, tables);
        } catch (IOException e) {
            // Tables that were never read would be overwritten once the disk is well again.
            boolean unread = tables.isEmpty() && disk.freeBytes() >= ROOM_BYTES;
            if (unread || e instanceof UnknownFormatException || e instanceof AccessDeniedException) {
                throw e;
            }
            log.onFailure(e);
        }
    }

    Disk disk() {
        return disk;
    }

    /** Another one after each failure. Any thread may call it. */
    TableLog log() {
        return log;
    }

    /** What the forwarder says of itself. Any thread may call it. */
    NodeVitals vitals() {
        NodeVitals.Builder vitals = NodeVitals.newBuilder()
                .setRole("forwarder")
                .setVersion(Release.VERSION)
                .setDiskSilentMs(log.silentMs());
        IOException failure = log.failure();
        if (failure != null) {
            vitals.addConcernsBuilder()
                    .setName("tables_unsaved")
                    .setCritical(true)
                    .setDetail("it delivers from memory, and cannot save its tables: " + failure.getMessage());
        }
        try {
            vitals.setDiskFreeBytes(disk.freeBytes());
        } catch (IOException e) {
            vitals.addConcernsBuilder().setName("disk").setDetail("its free space cannot be read: " + e.getMessage());
        }
        return vitals.build();
    }

    /** Compacts the log, or replaces one that has failed. Call it about once a second. */
    void tend(List<ForwarderLane> lanes) {
        TableLog present = log;
        IOException failure = present.failure();
        if (failure == null) {
            present.compactIfDue(lanes);
        } else {
            present.onFailure(failure); // the thread that met it may not have given the log up yet
            // Through all three loops, so that the failed log has finished with the files.
            spare.get()
                    .execute(() ->
                            loops.upkeep().execute(() -> loops.writer().execute(() -> reopenIfDue(present, lanes))));
        }
    }

    private void reopenIfDue(TableLog failed, List<ForwarderLane> lanes) {
        long nowMs = loops.writer().nowMs();
        try {
            if (!log.equals(failed) || nowMs < retryAtMs || disk.freeBytes() < ROOM_BYTES) {
                return;
            }
            retryAtMs = nowMs + RETRY_MS;
            TableLog next = new TableLog(compactAfterBytes, spare);
            next.open(loops, disk, new TreeMap<>());
            LOG.info("The disk takes writes again; saving every table");
            log = next;
            next.compact(lanes);
        } catch (IOException e) {
            LOG.debug("The tables still cannot be saved", e);
        }
    }
}
