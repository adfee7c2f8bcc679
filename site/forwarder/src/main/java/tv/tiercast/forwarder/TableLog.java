package tv.tiercast.forwarder;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.core.ledger.RejectedRecordException;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.Loop;
import tv.tiercast.storage.AppendLog;
import tv.tiercast.storage.DamagedFileException;
import tv.tiercast.storage.DiskWatch;

/**
 * Every accepted install, in one log that all lanes share, so that one sync serves them all. There is
 * no snapshot file: to compact, the lanes append each site's whole table again, as an install like
 * any other, and then the older part of the log is dropped.
 */
final class TableLog {
    private static final Logger LOG = LoggerFactory.getLogger(TableLog.class);
    static final String NAME = "tables";

    private final long compactAfterBytes;
    private final Supplier<Loop> spare;
    private final AtomicBoolean compacting = new AtomicBoolean();
    private final AtomicReference<@Nullable IOException> failure = new AtomicReference<>();
    private volatile @Nullable AppendLog opened;
    private volatile @Nullable DiskWatch watch;
    private volatile long compactAt;

    /** @param spare see {@link AppendLog#abandon} */
    TableLog(long compactAfterBytes, Supplier<Loop> spare) {
        this.spare = spare;
        this.compactAfterBytes = compactAfterBytes;
    }

    /**
     * Reads the saved tables into {@code tables}. A log that its copy cannot mend is set aside, since any of its tables
     * could lack a cut. The agents refill them, as they do any empty table.
     */
    void open(AppendLog.Loops loops, Disk disk, Map<Integer, SavedTable> tables) throws IOException {
        int reserveBytes = (int) (compactAfterBytes / 4);
        AppendLog log;
        try {
            log = AppendLog.open(loops, disk, NAME, reserveBytes, readerInto(tables), this::onFailure);
        } catch (DamagedFileException e) {
            tables.clear();
            LOG.warn("Setting the log aside, and starting with empty tables: {}", e.getMessage());
            AppendLog.setAside(disk, NAME);
            log = AppendLog.open(loops, disk, NAME, reserveBytes, readerInto(tables), this::onFailure);
        }
        compactAt = log.start() + compactAfterBytes;
        opened = log;
        watch = new DiskWatch(log);
        if (failure() != null) {
            log.abandon(spare.get());
        }
    }

    /** Gives up on a disk that has hung, as on one that fails. Call it every {@link DiskWatch#TICK_MS}. */
    void watchDisk() {
        DiskWatch disk = watch;
        if (disk != null && failure() == null) {
            disk.tick();
            if (disk.isHung()) {
                onFailure(new IOException("its disk has not finished a write in " + DiskWatch.HUNG_S + " s"));
            }
        }
    }

    /** See {@link AppendLog#silentMs}. */
    long silentMs() {
        AppendLog log = opened;
        return log == null ? 0 : log.silentMs();
    }

    /** From now on nothing is saved, and nothing waits for the disk. */
    void onFailure(IOException error) {
        if (failure.compareAndSet(null, error)) {
            LOG.warn("Delivering from memory, as the tables cannot be saved: {}", error.getMessage());
        }
        AppendLog log = opened;
        if (log != null) {
            log.abandon(spare.get());
        }
    }

    @Nullable
    IOException failure() {
        return failure.get();
    }

    /** Gives {@code whenSaved} to the loop once these entries and all earlier ones are durable, or the log has failed. */
    void append(List<TableEntry> entries, Loop loop, Runnable whenSaved) {
        AppendLog log = opened;
        if (log == null) {
            loop.execute(whenSaved);
        } else {
            log.appendAll(entries.stream().map(TableEntry::bytes).toList());
            log.afterSync(loop, whenSaved);
        }
    }

    void compactIfDue(List<ForwarderLane> lanes) {
        AppendLog log = opened;
        if (log != null && log.end() >= compactAt) {
            compact(lanes);
        }
    }

    void compact(List<ForwarderLane> lanes) {
        AppendLog log = opened;
        if (log == null || !compacting.compareAndSet(false, true)) {
            return;
        }
        long from = log.end();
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

    private static AppendLog.Reader readerInto(Map<Integer, SavedTable> tables) {
        TableReplay replay = new TableReplay(tables);
        return (position, entry) -> {
            try {
                replay.take(TableEntry.parse(entry));
            } catch (RejectedRecordException e) {
                throw new DamagedFileException(NAME, String.valueOf(e.getMessage()));
            }
        };
    }
}
