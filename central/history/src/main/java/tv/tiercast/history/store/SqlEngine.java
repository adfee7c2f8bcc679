package tv.tiercast.history.store;

import com.google.common.base.Throwables;
import com.google.protobuf.Message;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;

/** A DuckDB in memory, which reads and writes the files. Its rows are protobuf messages, with a column for each field. */
public final class SqlEngine implements AutoCloseable {
    private static final int ROWS_PER_GROUP = 32_768;
    private static final int QUERY_LIMIT_S = 45;

    private final DuckDBConnection connection;

    /** With one thread, all work is done by the caller's. Past {@code memoryMib}, it spills into {@code scratch}. */
    public SqlEngine(int threads, int memoryMib, Path scratch) throws SQLException {
        Properties settings = new Properties();
        settings.setProperty("threads", Integer.toString(threads));
        settings.setProperty("memory_limit", memoryMib + "MiB");
        settings.setProperty("temp_directory", scratch.toString());
        settings.setProperty("max_temp_directory_size", "1GiB");
        settings.setProperty("enable_external_file_cache", "false");
        settings.setProperty("autoinstall_known_extensions", "false");
        settings.setProperty("autoload_known_extensions", "false");
        try {
            connection = (DuckDBConnection) new DuckDBDriver().connect("jdbc:duckdb:", settings);
        } catch (LinkageError e) {
            throw new SQLException("DuckDB cannot be loaded on this machine: " + Throwables.getRootCause(e), e);
        }
    }

    /** SQL for the rows of these files, of which there is at least one. */
    public static String rowsOf(List<Path> files) {
        return files.stream()
                .map(SqlEngine::quoted)
                .collect(Collectors.joining(", ", "read_parquet([", "], hive_partitioning = false)"));
    }

    public <M extends Message> List<M> select(M prototype, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setQueryTimeout(QUERY_LIMIT_S);
            try (ResultSet rows = statement.executeQuery(sql)) {
                return RowColumns.read(prototype, rows);
            }
        }
    }

    /** Whether the error says nothing about the files that were read. */
    static boolean isOutOfMeans(SQLException error) {
        return Stream.of("No space left", "quota exceeded", "Cannot open file", "Could not write")
                .anyMatch(String.valueOf(error.getMessage())::contains);
    }

    /** Replaces any table of that name. */
    DuckDBAppender create(String name, HistoryTable like) throws SQLException {
        execute("CREATE OR REPLACE TABLE " + name + " (" + RowColumns.declare(like.row) + ")");
        return connection.createAppender(name);
    }

    void write(String rows, HistoryTable table, Path file) throws SQLException {
        execute("COPY (FROM " + rows + " ORDER BY " + table.order + ") TO " + quoted(file)
                + " (FORMAT parquet, PARQUET_VERSION V2, COMPRESSION zstd, COMPRESSION_LEVEL 1, ROW_GROUP_SIZE "
                + ROWS_PER_GROUP
                + ", KV_METADATA {tiercast_format: '1'})");
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static String quoted(Path file) {
        return "'" + file.toString().replace("'", "''") + "'";
    }
}
