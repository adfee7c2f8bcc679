package tv.tiercast.lab.table;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;

/** A {@link TimeTable} for people to read. */
final class TimeTableText {
    private static final String WAITS = "%-36s %15s %17s %15s %17s %17s%n";
    private static final String PHASE = "%-36s %9s %9s %9s  %s%n";
    private static final String CORES = "%-36s %9s %6s %5s %5s %13s  %s%n";
    private static final int MOST_THREADS = 4;

    private TimeTableText() {}

    static String of(JsonNode table) {
        StringBuilder text = new StringBuilder("Where the time goes\n\n");
        text.append(row(
                WAITS, "p50 / p99, ms", "The limit", "The wait", "The lab's delay", "To delivery", "To the answer"));
        table.path("requests")
                .forEach(
                        row -> text.append(waits("Requests: " + row.path("when").asText(), row)));
        table.path("cuts")
                .forEach(row -> text.append(waits("Cuts: by " + row.path("by").asText(), row)));
        text.append('\n').append(row(PHASE, "Machines had finished, ms", "Half", "90%", "The last", "The last one"));
        table.path("phases").forEach(row -> text.append(phase(row)));
        text.append('\n')
                .append(row(
                        CORES,
                        "Cores of a machine",
                        "Computing",
                        "Kernel",
                        "Disk",
                        "Idle",
                        "Stolen (most)",
                        "Threads"));
        table.path("machines").forEach(row -> text.append(cores(row)));
        return text.toString();
    }

    private static String waits(String name, JsonNode row) {
        return row(
                WAITS,
                name,
                spread(row.path("limit_ms")),
                spread(row.path("whole_ms")),
                spread(row.path("until_sent_ms")),
                spread(row.path("until_delivered_ms")),
                spread(row.path("until_answered_ms")));
    }

    private static String phase(JsonNode row) {
        return row(
                PHASE,
                row.path("name").asText(),
                ms(row.path("half_ms")),
                ms(row.path("most_ms")),
                ms(row.path("last_ms")),
                row.path("last_because")
                        .propertyStream()
                        .limit(1)
                        .map(last -> last.getKey() + " " + last.getValue().asText())
                        .collect(joining()));
    }

    private static String cores(JsonNode row) {
        return row(
                CORES,
                row.path("kind").asText() + ": " + row.path("when").asText(),
                number(row.path("computing")),
                number(row.path("kernel")),
                number(row.path("disk_wait")),
                number(row.path("idle")),
                number(row.path("stolen")) + " (" + number(row.path("most_stolen")) + ")",
                row.path("threads")
                        .propertyStream()
                        .limit(MOST_THREADS)
                        .map(group ->
                                group.getKey() + " " + number(group.getValue().path("running")))
                        .collect(joining(", ")));
    }

    private static String spread(JsonNode waits) {
        return waits.path("n").asLong() == 0 ? "" : ms(waits.path("p50")) + " / " + ms(waits.path("p99"));
    }

    private static String ms(JsonNode ms) {
        return String.format(Locale.ROOT, ms.asDouble() < 100 ? "%.1f" : "%,.0f", ms.asDouble());
    }

    private static String number(JsonNode cores) {
        return String.format(Locale.ROOT, "%.2f", cores.asDouble());
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static String row(String pattern, Object... cells) {
        return "  " + String.format(Locale.ROOT, pattern, cells).stripTrailing() + "\n";
    }
}
