package tv.tiercast.history.store;

import com.google.common.collect.Lists;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the oldest hours, converts {@link OldFiles}, and merges small files so that a question opens few. One thread owns it. */
public final class Housekeeper {
    private static final Logger LOG = LoggerFactory.getLogger(Housekeeper.class);

    /** A controller stops when its disk is full, so the history gives way before even the alarm for that. */
    private static final long KEPT_FREE_BYTES = 2L << 30;

    /** About as many rows as can be sorted in {@link #MEMORY_MIB}. */
    private static final long MERGED_BYTES = 16 << 20;

    static final int MEMORY_MIB = 320;
    private static final int MOST_PUT_OFF = 15;
    private static final long TIDY_EVERY_MS = 20_000;
    private static final Duration CONVERTING = Duration.ofSeconds(20);
    private static final long ABANDONED_AFTER_MS = 300_000;
    /** The time that an operator has to put a wrong clock right. */
    private static final long CLOCK_DOUBTED_MS = 86_400_000;

    private final HistoryFolder folder;
    private final long keptMs;
    private final long maxBytes;
    private final Runnable onEmptied;
    /** By hour, since when the time of day has called it too old. Like the next two, these are monotonic times. */
    private final Map<Long, Long> overdueSinceMs = new HashMap<>();

    private long nextTidyMs = Long.MIN_VALUE;
    private long nextSweepMs = Long.MIN_VALUE;
    private List<File> oldScratch = List.of();
    private volatile long roomFromMs;
    private long warnedHour;
    private int putOff;

    /** @param onEmptied is told when even the newest hour had to go */
    public Housekeeper(HistoryFolder folder, long keptMs, long maxBytes, Runnable onEmptied) {
        this.folder = folder;
        this.keptMs = keptMs;
        this.maxBytes = maxBytes;
        this.onEmptied = onEmptied;
    }

    /** Call it every second. While the controller is busy, merging waits, though not for ever. */
    public void tidy(long wallMs, long monotonicMs, boolean busy) {
        makeRoom(wallMs);
        if (monotonicMs < nextTidyMs) {
            return;
        }
        nextTidyMs = monotonicMs + TIDY_EVERY_MS;
        try {
            folder.settle();
            sweepScratch(monotonicMs);
            deleteExpired(wallMs, monotonicMs);
            deleteOldest(wallMs);
            if (!new OldFiles(folder).convertFor(CONVERTING) || (busy && ++putOff <= MOST_PUT_OFF)) {
                return;
            }
            putOff = 0;
            for (HistoryTable table : HistoryTable.values()) {
                for (List<HistoryFile> series : folder.list(table).stream()
                        .collect(Collectors.partitioningBy(HistoryFile::copied))
                        .values()) {
                    mergeSmall(series, TimeUnit.MILLISECONDS.toHours(wallMs - 2 * HistoryTable.MINUTE_MS));
                }
            }
        } catch (IOException | SQLException | RuntimeException e) {
            LOG.warn("The history's files could not be tidied: {}", e.toString());
        }
    }

    /** Gives way if the disk is nearly full. Otherwise it is quick. */
    public void makeRoom(long wallMs) {
        try {
            if (folder.hasLessFreeThan(KEPT_FREE_BYTES)) {
                deleteOldest(wallMs);
            }
        } catch (IOException | RuntimeException e) {
            LOG.debug("The next tidying tries again, and warns", e);
        }
    }

    /** The time from which rows would be kept, if they were added now. Any thread may call it. */
    public long keepsFromMs(long wallMs) {
        return folder.hasLessFreeThan(KEPT_FREE_BYTES) ? wallMs : Math.max(wallMs - keptMs, roomFromMs);
    }

    /** Deletes what a failed write, or a question that was given up, has left. */
    private void sweepScratch(long monotonicMs) throws IOException {
        if (monotonicMs >= nextSweepMs) {
            nextSweepMs = monotonicMs + ABANDONED_AFTER_MS;
            for (File file : oldScratch) {
                Files.deleteIfExists(file.toPath());
            }
            oldScratch = folder.scratchFiles();
        }
    }

    /** The time of day may have jumped, so it needs a second witness: enough later hours in the folder, or a day of saying the same. */
    private void deleteExpired(long wallMs, long monotonicMs) throws IOException {
        NavigableMap<Long, List<HistoryFile>> hours = filesByHour();
        Map<Long, List<HistoryFile>> overdue =
                keptMs == 0 ? hours : hours.headMap(TimeUnit.MILLISECONDS.toHours(wallMs - keptMs));
        overdueSinceMs.keySet().retainAll(overdue.keySet());
        for (Map.Entry<Long, List<HistoryFile>> hour : overdue.entrySet()) {
            long sinceMs = overdueSinceMs.computeIfAbsent(hour.getKey(), first -> monotonicMs);
            if (TimeUnit.HOURS.toMillis(hours.tailMap(hour.getKey(), false).size()) >= keptMs
                    || monotonicMs - sinceMs >= CLOCK_DOUBTED_MS) {
                folder.delete(hour.getValue());
            }
        }
    }

    /** Until the rest fits. */
    private void deleteOldest(long wallMs) throws IOException {
        NavigableMap<Long, List<HistoryFile>> hours = filesByHour();
        long bytes = hours.values().stream()
                .flatMap(List::stream)
                .mapToLong(this::sizeOf)
                .sum();
        for (Map.Entry<Long, List<HistoryFile>> hour : hours.entrySet()) {
            if (bytes <= maxBytes && !folder.hasLessFreeThan(KEPT_FREE_BYTES)) {
                return;
            }
            warnOfRoom(wallMs, bytes > maxBytes);
            roomFromMs = TimeUnit.HOURS.toMillis(hour.getKey() + 1);
            bytes -= hour.getValue().stream().mapToLong(this::sizeOf).sum();
            folder.delete(hour.getValue());
        }
        if (!hours.isEmpty()) {
            onEmptied.run();
        }
    }

    /** Each hour's coverage comes first. */
    private NavigableMap<Long, List<HistoryFile>> filesByHour() throws IOException {
        NavigableMap<Long, List<HistoryFile>> hours = new TreeMap<>();
        for (HistoryTable table : Lists.reverse(List.of(HistoryTable.values()))) {
            for (HistoryFile file : folder.list(table)) {
                hours.computeIfAbsent(file.hour(), hour -> new ArrayList<>()).add(file);
            }
        }
        return hours;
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
    private void mergeSmall(List<HistoryFile> series, long openHour) throws IOException, SQLException {
        List<HistoryFile> run = new ArrayList<>();
        long bytes = 0;
        for (HistoryFile file : series) {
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
        HistoryFile first = parts.get(0);
        if (first.firstWrite() == parts.get(parts.size() - 1).lastWrite()) {
            return; // the result would not supersede them
        }
        Path merged = folder.scratch();
        try (SqlEngine engine = new SqlEngine(1, MEMORY_MIB, folder.scratch())) {
            engine.write(SqlEngine.rowsOf(folder.verified(parts)), first.table(), merged);
        }
        folder.replace(parts, merged);
    }

    private long sizeOf(HistoryFile file) {
        return folder.pathOf(file).toFile().length();
    }
}
