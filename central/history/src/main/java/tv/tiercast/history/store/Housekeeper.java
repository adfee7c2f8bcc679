package tv.tiercast.history.store;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the oldest hours, and merges small files so that a question opens few. */
public final class Housekeeper {
    private static final Logger LOG = LoggerFactory.getLogger(Housekeeper.class);

    /** A controller stops when its disk is full, so the history gives way before even the alarm for that. */
    private static final long KEPT_FREE_BYTES = 2L << 30;

    /** About as many rows as can be sorted in {@link #MEMORY_MIB}. */
    private static final long MERGED_BYTES = 16 << 20;

    private static final int MEMORY_MIB = 320;
    private static final int MOST_PUT_OFF = 15;

    private final HistoryFolder folder;
    private final long keptMs;
    private final long maxBytes;
    private final Runnable onEmptied;
    private long warnedHour;
    private int putOff;

    /** @param onEmptied is told when even the newest hour had to go */
    public Housekeeper(HistoryFolder folder, long keptMs, long maxBytes, Runnable onEmptied) {
        this.folder = folder;
        this.keptMs = keptMs;
        this.maxBytes = maxBytes;
        this.onEmptied = onEmptied;
    }

    /** While the controller is busy, merging waits, though not for ever. */
    public void tidy(long wallMs, boolean busy) {
        try {
            folder.deleteLeftovers();
            deleteOldest(wallMs);
            if (busy && ++putOff <= MOST_PUT_OFF) {
                return;
            }
            putOff = 0;
            for (HistoryTable table : HistoryTable.values()) {
                mergeSmall(table, TimeUnit.MILLISECONDS.toHours(wallMs - 2 * HistoryTable.MINUTE_MS));
            }
        } catch (IOException | SQLException | RuntimeException e) {
            LOG.warn("The history's files could not be tidied: {}", e.toString());
        }
    }

    private void deleteOldest(long wallMs) throws IOException {
        NavigableMap<Long, List<HistoryFile>> hours = new TreeMap<>();
        long bytes = 0;
        for (HistoryTable table : Lists.reverse(List.of(HistoryTable.values()))) {
            for (HistoryFile file : folder.list(table)) {
                hours.computeIfAbsent(file.hour(), hour -> new ArrayList<>()).add(file);
                bytes += sizeOf(file);
            }
        }
        long firstKeptHour = TimeUnit.MILLISECONDS.toHours(wallMs - keptMs);
        for (Map.Entry<Long, List<HistoryFile>> hour : hours.entrySet()) {
            if (hour.getKey() >= firstKeptHour) {
                if (bytes <= maxBytes && folder.freeBytes() >= KEPT_FREE_BYTES) {
                    return;
                }
                warnOfRoom(wallMs, bytes > maxBytes);
            }
            bytes -= hour.getValue().stream().mapToLong(this::sizeOf).sum();
            folder.delete(hour.getValue());
        }
        if (!hours.isEmpty()) {
            onEmptied.run();
        }
    }

    private void warnOfRoom(long wallMs, boolean atLimit) {
        if (warnedHour != TimeUnit.MILLISECONDS.toHours(wallMs)) {
            warnedHour = TimeUnit.MILLISECONDS.toHours(wallMs);
            LOG.warn(
                    "The oldest history is deleted early, because {}",
                    atLimit ? "it has reached --history-gib" : "its disk has less than 2 GiB free");
        }
    }

    /** Each row is merged at most once: when enough follows it, or when its hour is over. */
    private void mergeSmall(HistoryTable table, long openHour) throws IOException, SQLException {
        List<HistoryFile> run = new ArrayList<>();
        long bytes = 0;
        for (HistoryFile file : folder.list(table)) {
            boolean mergeable = !file.isMerged() && !file.damaged();
            if (!run.isEmpty()
                    && (!mergeable || file.hour() != run.get(0).hour() || bytes + sizeOf(file) > MERGED_BYTES)) {
                merge(run);
                run.clear();
                bytes = 0;
            }
            if (mergeable) {
                run.add(file);
                bytes += sizeOf(file);
            }
        }
        if (!run.isEmpty() && run.get(0).hour() < openHour) {
            merge(run);
        }
    }

    private void merge(List<HistoryFile> parts) throws IOException, SQLException {
        if (parts.size() == 1) {
            return;
        }
        HistoryFile first = parts.get(0);
        Path merged = folder.scratch();
        try (SqlEngine engine = new SqlEngine(1, MEMORY_MIB, folder.scratch())) {
            try {
                engine.write(SqlEngine.rowsOf(parts.stream().map(folder::pathOf).toList()), first.table(), merged);
            } catch (SQLException e) {
                folder.setDamagedAside(
                        e,
                        first.table(),
                        first.lastMs(),
                        parts.get(parts.size() - 1).lastMs() + 1,
                        engine);
                throw e;
            }
        }
        folder.replace(parts, merged);
    }

    private long sizeOf(HistoryFile file) {
        return folder.pathOf(file).toFile().length();
    }
}
