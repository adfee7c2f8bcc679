package tv.tiercast.history.store;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;

/**
 * The process that decodes files without a checksum for {@link OldFiles}, and may crash in doing so. It reads a table's name,
 * whether the rows are copied, a source and a target at a time, answers each with a byte, and ends with its input.
 */
public final class OldFileRewriter {
    static final int READY = 'r';
    static final int WRITTEN = 'w';
    static final int UNREADABLE = 'u';
    static final int OUT_OF_MEANS = 'm';

    private OldFileRewriter() {}

    /** Takes a folder to spill into. */
    public static void main(String[] arguments) throws IOException, SQLException {
        ProcessHandle.current().parent().ifPresent(OldFileRewriter::endWith);
        DataInputStream orders = new DataInputStream(System.in);
        try (SqlEngine engine = new SqlEngine(1, Housekeeper.MEMORY_MIB, Path.of(arguments[0]))) {
            for (int answer = READY;
                    ;
                    answer = rewrite(
                            engine,
                            HistoryTable.valueOf(orders.readUTF()),
                            orders.readBoolean(),
                            Path.of(orders.readUTF()),
                            Path.of(orders.readUTF()))) {
                System.out.write(answer);
                System.out.flush();
            }
        } catch (EOFException expected) {
            // The controller has no more files, or has stopped.
        }
    }

    /** Even if the decoder hangs. */
    @SuppressWarnings("FutureReturnValueIgnored") // halting cannot fail
    private static void endWith(ProcessHandle controller) {
        controller.onExit().thenRun(() -> Runtime.getRuntime().halt(0));
    }

    private static int rewrite(SqlEngine engine, HistoryTable table, boolean copied, Path source, Path target) {
        try {
            engine.write(
                    "(SELECT " + RowColumns.casts(table.row) + (copied ? ", parcel::BIGINT AS parcel" : "") + " FROM "
                            + SqlEngine.rowsOf(List.of(source)) + ")",
                    table,
                    target);
            return WRITTEN;
        } catch (SQLException e) {
            return SqlEngine.isOutOfMeans(e) ? OUT_OF_MEANS : UNREADABLE;
        }
    }
}
