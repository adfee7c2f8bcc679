package tv.tiercast.config.table;

import java.util.Set;

/** What a subscriber system writes where it has nothing to say. The tables of ports and of tickets both come from one. */
final class ExportCells {
    private static final Set<String> NULLS = Set.of("NULL", "\\N");

    /** What else stands for a missing port. In the other columns, these may mean something. */
    private static final Set<String> NO_PORTS = Set.of("null", "N/A", "n/a", "#N/A", "-");

    private ExportCells() {}

    static boolean isGiven(Row row, String column) {
        return row.has(column) && !NULLS.contains(row.text(column));
    }

    static boolean hasPort(Row row) {
        return isGiven(row, "port") && !NO_PORTS.contains(row.text("port"));
    }
}
