package tv.tiercast.forwarder;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.core.ledger.RejectedRecordException;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Release;
import tv.tiercast.storage.AppendLog;
import tv.tiercast.storage.DamagedFileException;

/**
 * Every accepted install, in one log that all lanes share, so that one sync serves them all. There is
 * no snapshot file: to compact, the lanes append each site's whole table again, as an install like
 * any other, and then the older part of the log is dropped.
 */
final class TableLog {
    private static final Logger LOG = LoggerFactory.getLogger(TableLog.class);
    private static final String NAME = "tables";
    private static final byte FORMAT = 1;

    private final Disk disk;
    private final AppendLog log;
    private final long compactAfterBytes;
    private final AtomicBoolean compacting = new AtomicBoolean();
    private volatile long compactAt;

    private TableLog(Disk disk, AppendLog log, long compactAfterBytes) {
        this.disk = disk;
        this.log = log;
        this.compactAfterBytes = compactAfterBytes;
        this.compactAt = log.start() + compactAfterBytes;
    }

    /**
     * Reads the saved tables into {@code tables}. A damaged log is set aside whole: what precedes the
     * damage could be long out of date, and the agents mend an empty table like any other.
     */
    static TableLog open(Platform platform, ForwarderSettings settings, Map<Integer, SavedTable> tables)
            throws IOException {
        Disk disk = platform.disk(settings.folder());
        AppendLog log;
        try {
            log = AppendLog.open(platform, disk, NAME, (position, entry) -> replay(entry, tables));
        } catch (DamagedFileException e) {
            LOG.warn("Starting with empty tables, for the agents to fill: {}", e.getMessage());
            tables.clear();
            AppendLog.setAside(disk, NAME);
            log = AppendLog.open(platform, disk, NAME, (position, entry) -> replay(entry, tables));
        }
        return new TableLog(disk, log, settings.compactAfterBytes());
    }

    static byte[] entry(int site, Install install) {
        ForwarderCall call =
                ForwarderCall.newBuilder().setSite(site).setInstall(install).build();
        byte[] entry = new byte[1 + call.getSerializedSize()];
        entry[0] = FORMAT;
        call.toByteString().copyTo(entry, 1);
        return entry;
    }

    /** Gives {@code whenSaved} to the loop once these entries and all earlier ones are durable. */
    void append(List<byte[]> entries, Loop loop, Runnable whenSaved) {
        entries.forEach(log::append);
        log.afterSync(loop, whenSaved);
    }

    Disk disk() {
        return disk;
    }

    /** What the forwarder says of itself. Any thread may call it. */
    NodeVitals vitals() {
        NodeVitals.Builder vitals = NodeVitals.newBuilder().setRole("forwarder").setVersion(Release.VERSION);
        try {
            vitals.setDiskFreeBytes(disk.freeBytes());
        } catch (IOException e) {
            vitals.addConcernsBuilder().setName("disk").setDetail("its free space cannot be read: " + e.getMessage());
        }
        return vitals.build();
    }

    void compactIfDue(List<Lane> lanes) {
        long from = log.end();
        if (from < compactAt || !compacting.compareAndSet(false, true)) {
            return;
        }
        AtomicInteger lanesLeft = new AtomicInteger(lanes.size());
        Runnable laneDone = () -> {
            if (lanesLeft.decrementAndGet() == 0) {
                log.dropBefore(from);
                // Waiting for twice what was written keeps rewriting to a third of all writes.
                compactAt = log.end() + Math.max(compactAfterBytes, 2 * (log.end() - from));
                compacting.set(false);
            }
        };
        lanes.forEach(lane -> lane.loop().execute(() -> lane.checkpoint(0, laneDone)));
    }

    private static void replay(byte[] entry, Map<Integer, SavedTable> tables) throws IOException {
        if (entry[0] != FORMAT) {
            throw new IOException("its tables are in format " + entry[0] + "; this release reads format " + FORMAT);
        }
        ForwarderCall call = ForwarderCall.parser().parseFrom(entry, 1, entry.length - 1);
        SavedTable table = tables.get(call.getSite());
        // Records whose snapshot has been dropped are covered by a later snapshot.
        if (table != null || call.getInstall().hasSnapshot()) {
            try {
                tables.put(
                        call.getSite(),
                        (table != null ? table : SavedTable.empty(call.getSite())).after(call.getInstall()));
            } catch (RejectedRecordException e) {
                throw new DamagedFileException(NAME, String.valueOf(e.getMessage()));
            }
        }
    }
}
