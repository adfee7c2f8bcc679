package tv.tiercast.config.table;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.Offline;
import tv.tiercast.core.plan.SitePlanner;
import tv.tiercast.protocol.ledger.Priority;

/** One site's viewers with their links, as docs/planner.md describes them. */
public record ViewerTable(List<String> names, List<Offline.Viewer> viewers) {
    private static final Headings HEADINGS = new Headings(
            List.of("viewer", "channel", "device", "priority", "bandwidth_kbps", "loss_percent"), List.of());
    private static final List<String> PRIORITIES = IntStream.range(0, Priorities.COUNT)
            .mapToObj(rank -> Priorities.label(Priorities.ofRank(rank)))
            .toList();

    public static Priority priorityIn(Row row) {
        return Priority.valueOf(row.oneOf("priority", PRIORITIES).toUpperCase(Locale.ROOT));
    }

    /** A tier is an option for a viewer whose bandwidth is at least {@code headroom} times its rate. */
    public static ViewerTable read(Path file, Lineup lineup, double headroom, Consumer<String> warnings) {
        Map<String, Ladder> ladders = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        lineup.ladders().forEach(ladder -> ladders.put(ladder.name(), ladder));
        List<String> devices = lineup.deviceNames();
        Map<String, Long> lineOfViewer = new HashMap<>();
        ViewerTable read = new ViewerTable(new ArrayList<>(), new ArrayList<>());
        Table.open(file, HEADINGS, warnings).forEach(row -> {
            Long first = lineOfViewer.put(row.text("viewer"), row.line());
            if (first != null) {
                throw row.error("viewer " + row.quoted("viewer") + " is repeated; it is already in line " + first);
            }
            if (lineOfViewer.size() > SitePlanner.MAX_VIEWERS) {
                throw row.error("a site may have at most " + SitePlanner.MAX_VIEWERS + " viewers");
            }
            Ladder ladder = ladders.get(row.text("channel"));
            if (ladder == null) {
                throw row.error("unknown channel " + row.quoted("channel") + ": it is not in the catalog");
            }
            int device = lineup.device(row.oneOf("device", devices));
            if (ladder.playable(device) == 0) {
                throw row.error("device " + row.quoted("device") + " can play no tier of channel " + ladder.name());
            }
            read.names.add(row.text("viewer"));
            read.viewers.add(new Offline.Viewer(
                    ladder.number(),
                    device,
                    priorityIn(row),
                    (int) (row.quantity("bandwidth_kbps", 0, 1e9) / headroom + 1e-6),
                    (int) Math.round(row.number("loss_percent", 0, 0, 100) * 1e4)));
        });
        return read;
    }
}
