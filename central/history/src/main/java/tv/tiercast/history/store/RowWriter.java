package tv.tiercast.history.store;

import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.duckdb.DuckDBAppender;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Gathers rows outside the heap, and writes them as files. One thread owns it. After an error, {@link #discard} it. */
public final class RowWriter {
    private static final int MAX_GATHERED_ROWS = 200_000;
    private static final int MEMORY_MIB = 192;
    private static final String DRAFT = "draft";

    private static final class Gathered {
        final DuckDBAppender appender;
        int rows;
        long fromMs = Long.MAX_VALUE;
        long lastMs;

        Gathered(DuckDBAppender appender) {
            this.appender = appender;
        }
    }

    private final HistoryFolder folder;
    private final Map<HistoryTable, Gathered> tables = new EnumMap<>(HistoryTable.class);
    private @Nullable SqlEngine engine;

    public RowWriter(HistoryFolder folder) {
        this.folder = folder;
    }

    public void add(HistoryTable table, Message row, long happenedMs, long learntMs) throws IOException, SQLException {
        Gathered gathered = tables.get(table);
        if (gathered == null) {
            gathered = new Gathered(engine().create(table.folderName(), table));
            tables.put(table, gathered);
        }
        RowColumns.append(row, gathered.appender);
        gathered.fromMs = Math.min(gathered.fromMs, happenedMs);
        gathered.lastMs = Math.max(gathered.lastMs, learntMs);
        if (++gathered.rows == MAX_GATHERED_ROWS) {
            write(table);
        }
    }

    public void writeAll() throws IOException, SQLException {
        for (HistoryTable table : HistoryTable.values()) {
            write(table);
        }
    }

    /** The files with the rows of these times. A draft has the gathered ones, and those of the unfinished minute. */
    public TableFiles filesOf(HistoryTable table, long fromMs, long toMs, List<? extends Message> unfinished)
            throws IOException, SQLException {

        Gathered gathered = tables.get(table);
        String rows = DRAFT;
        if (gathered != null && gathered.fromMs < toMs) {
            gathered.appender.flush();
            rows = "(FROM " + DRAFT + " UNION ALL FROM " + table.folderName() + ")";
        } else if (unfinished.isEmpty()) {
            return written(table, fromMs, toMs);
        }
        try (DuckDBAppender appender = engine().create(DRAFT, table)) {
            for (Message row : unfinished) {
                RowColumns.append(row, appender);
            }
            appender.flush();
        }
        Path draft = toScratch(rows, table);
        return new TableFiles(folder, folder.overlapping(table, fromMs, toMs), draft);
    }

    public TableFiles written(HistoryTable table, long fromMs, long toMs) throws IOException {
        return folder.written(table, fromMs, toMs);
    }

    /** Whether the files reach over this minute already. */
    public boolean hasWritten(long minuteMs) throws IOException {
        return folder.list(HistoryTable.COVERAGE).stream().anyMatch(file -> file.overlaps(minuteMs, minuteMs + 1));
    }

    /** Forgets the gathered rows and frees their memory. It can be used again. */
    public void discard() {
        List<AutoCloseable> open = new ArrayList<>();
        tables.values().forEach(gathered -> open.add(gathered.appender));
        Optional.ofNullable(engine).ifPresent(open::add);
        tables.clear();
        engine = null;
        for (AutoCloseable each : open) {
            try {
                each.close();
            } catch (Exception e) {
                LoggerFactory.getLogger(RowWriter.class).debug("It had failed already", e);
            }
        }
    }

    private void write(HistoryTable table) throws IOException, SQLException {
        Gathered gathered = tables.remove(table);
        if (gathered != null) {
            try (DuckDBAppender appender = gathered.appender) {
                appender.flush(); // closing would swallow an error
            }
            folder.add(toScratch(table.folderName(), table), table, false, gathered.fromMs, gathered.lastMs);
        }
    }

    private Path toScratch(String rows, HistoryTable table) throws IOException, SQLException {
        Path file = folder.scratch();
        engine().write(rows, table, file);
        return file;
    }

    private SqlEngine engine() throws IOException, SQLException {
        if (engine == null) {
            engine = new SqlEngine(1, MEMORY_MIB, folder.scratch());
        }
        return engine;
    }
}
