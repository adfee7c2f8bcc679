package tv.tiercast.config.table;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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
        table.forEach(row -> {
            if (holders.size() == MAX_ROWS) {
                throw row.error("a table may have at most " + MAX_ROWS + " tickets");
            }
            if (!row.has("site") && usual.site.isEmpty()) {
                throw row.error("the viewer has no site; fill the column site, or give --site");
            }
            holders.add(new Holder(
                    row.identifier("viewer"),
                    row.text("site", usual.site),
                    row.has("priority") ? ViewerTable.priorityIn(row) : usual.priority,
                    row.text("port", usual.port),
                    row.has("packages") ? row.parse("packages", PackageNames::in) : usual.packages));
        });
        return holders;
    }
}
