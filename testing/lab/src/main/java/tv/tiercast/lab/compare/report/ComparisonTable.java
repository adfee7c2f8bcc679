package tv.tiercast.lab.compare.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The main figures of {@link ComparisonJson}: a row for each rule, after a row of headings. */
public final class ComparisonTable {
    private record Column(String heading, String pointer, String format, double scale) {
        static Column percent(String heading, String pointer) {
            return new Column(heading, pointer, "%.1f%%", 100);
        }

        String cell(JsonNode rule) {
            JsonNode value = rule.at(pointer);
            return value.isNumber() ? String.format(Locale.ROOT, format, value.asDouble() * scale) : "-";
        }
    }

    private static final List<Column> COLUMNS = List.of(
            new Column("Mbit/s", "/uplink_mbps_mean", "%,.0f", 1),
            Column.percent("at goal", "/at_goal_share/all"),
            Column.percent("critical", "/at_goal_share/critical"),
            Column.percent("premium", "/at_goal_share/premium"),
            Column.percent("standard", "/at_goal_share/standard"),
            Column.percent("basic", "/at_goal_share/basic"),
            Column.percent("starved", "/starved_share"),
            Column.percent("dark", "/dark_share"),
            new Column("lost", "/lost_picture_share", "%.2f%%", 100),
            new Column("score", "/mean_score/all", "%.2f", 1),
            new Column("moves/h", "/moves_per_viewer_hour", "%.1f", 1),
            new Column("reversals/h", "/reversals_per_viewer_hour", "%.2f", 1));

    private ComparisonTable() {}

    public static String text(JsonNode figures) {
        List<List<String>> rows = rows(figures);
        StringBuilder text = new StringBuilder(subtitle(figures)).append("\n\n");
        for (List<String> row : rows) {
            for (int i = 0; i < row.size(); i++) {
                int column = i;
                int width = rows.stream()
                        .mapToInt(cells -> cells.get(column).length())
                        .max()
                        .orElseThrow();
                text.append(String.format(Locale.ROOT, i == 0 ? "%-" + width + "s" : "  %" + width + "s", row.get(i)));
            }
            text.append('\n');
        }
        return text.append('\n')
                .append(String.join("\n", notes(figures)))
                .append('\n')
                .toString();
    }

    static String subtitle(JsonNode figures) {
        return String.format(
                Locale.ROOT,
                "%s: %,d viewers at %,d sites for %,.0f s of simulated time, seed %d",
                figures.path("scenario").asText(),
                figures.path("viewers").asLong(),
                figures.path("sites").asInt(),
                figures.path("duration_s").asDouble(),
                figures.path("seed").asLong());
    }

    static List<List<String>> rows(JsonNode figures) {
        List<List<String>> rows = new ArrayList<>();
        List<String> headings = new ArrayList<>(List.of("rule"));
        COLUMNS.forEach(column -> headings.add(column.heading));
        rows.add(headings);
        figures.path("rules").properties().forEach(rule -> {
            List<String> row = new ArrayList<>(List.of(rule.getKey()));
            COLUMNS.forEach(column -> row.add(column.cell(rule.getValue())));
            rows.add(row);
        });
        return rows;
    }

    static List<String> notes(JsonNode figures) {
        List<String> notes = new ArrayList<>();
        notes.add(
                "Uplink is the mean per site. Shares are of viewer-seconds, judged on true links. Moves are per viewer.");
        notes.add(
                "Lost picture is starved, dark, and 0.7 s for each move that cannot wait for a key frame (else 0.04 s).");
        notes.add("The optimum knows every true link and moves at no cost; it is worked out at "
                + figures.path("sampled_moments").asInt() + " moments.");
        if (figures.path("ignored_events").asInt() > 0) {
            notes.add("Left out: " + figures.path("ignored_events").asInt()
                    + " of the scenario's events, which are faults of processes or networks.");
        }
        return notes;
    }
}
