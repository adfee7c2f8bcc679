package tv.tiercast.config.table;

import static tv.tiercast.config.table.ExportCells.isGiven;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.PackageNames;

/** The viewers to issue tickets for, as a subscriber system exports them. */
public final class TicketTable {
    public static final int MAX_ROWS = 1_000_000;

    private static final Headings HEADINGS =
            new Headings(List.of("viewer"), List.of("site", "priority", "port", "packages"));

    /** One ticket's contents. */
    public record Holder(long viewer, String site, Priority priority, String port, List<String> packages) {}

    private TicketTable() {}

    /** The usual holder stands in for an empty cell, or a column that is left out. */
    public static List<Holder> read(Path file, Holder usual, Consumer<String> warnings) {
        List<Holder> holders = new ArrayList<>();
        Table table = Table.open(file, HEADINGS, warnings);
        Map<List<Object>, Holder> byViewer = new HashMap<>();
        List<Long> leftOut = new ArrayList<>();
        table.forEach(row -> {
            if (!isGiven(row, "viewer")) {
                leftOut.add((long) row.line());
                return;
            }
            if (holders.size() == MAX_ROWS) {
                throw row.error("a table may have at most " + MAX_ROWS + " tickets");
            }
            if (!isGiven(row, "site") && usual.site.isEmpty()) {
                throw row.error("the viewer has no site; fill the column site, or give --site");
            }
            Holder holder = new Holder(
                    row.identifier("viewer"),
                    isGiven(row, "site") ? row.text("site") : usual.site,
                    isGiven(row, "priority") ? ViewerTable.priorityIn(row) : usual.priority,
                    ExportCells.hasPort(row) ? row.text("port") : usual.port,
                    isGiven(row, "packages") ? row.parse("packages", PackageNames::in) : usual.packages);
            // Only a viewer's newest ticket counts, so the other rows would be lost.
            Holder other = byViewer.put(List.of(holder.viewer, holder.site), holder);
            if (other != null && !other.equals(holder)) {
                throw row.error("viewer " + holder.viewer + " is listed twice, with "
                        + (other.packages.equals(holder.packages)
                                ? "another priority or port"
                                : "other packages; name them all in one row"));
            }
            holders.add(holder);
        });
        if (!leftOut.isEmpty()) {
            warnings.accept(file + ": left out the lines without a viewer: " + Concerns.few(leftOut));
        }
        return holders;
    }
}
