package tv.tiercast.cli;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.regex.Pattern;
import tv.tiercast.api.wire.JsonWriter;

/** Lines and aligned tables for a terminal. Control characters in names cannot reach it. */
public final class Screen {
    private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");

    private final StringBuilder text = new StringBuilder();

    public Screen line(String line) {
        text.append(CONTROL.matcher(line).replaceAll("?").stripTrailing()).append('\n');
        return this;
    }

    public Screen gap() {
        return line("");
    }

    /** Headers are separated by a bar; one that starts with '>' aligns its column to the right. */
    public <T> Screen table(String headers, List<T> items, Function<T, List<?>> cells) {
        List<String> names = List.of(headers.split("\\|", -1));
        List<List<String>> rows = new ArrayList<>();
        rows.add(names.stream().map(name -> name.replace(">", "")).toList());
        items.forEach(
                item -> rows.add(cells.apply(item).stream().map(String::valueOf).toList()));
        int[] widths = new int[names.size()];
        for (List<String> row : rows) {
            Arrays.setAll(
                    widths, column -> Math.max(widths[column], row.get(column).length()));
        }
        for (List<String> row : rows) {
            StringJoiner line = new StringJoiner("  ");
            for (int column = 0; column < widths.length; column++) {
                String padding = " ".repeat(widths[column] - row.get(column).length());
                line.add(names.get(column).startsWith(">") ? padding + row.get(column) : row.get(column) + padding);
            }
            line(line.toString());
        }
        return this;
    }

    public static String count(long value) {
        return String.format(Locale.ROOT, "%,d", value);
    }

    public static String mbps(long kbps) {
        return String.format(Locale.ROOT, "%,.1f", (double) kbps / 1000);
    }

    public static String score(double score) {
        return String.format(Locale.ROOT, "%.2f", score);
    }

    public static String words(Enum<?> constant) {
        return JsonWriter.label(constant).replace('_', ' ');
    }

    /** In the hour that comes twice when summer time ends, it has its offset. */
    public static String time(long wallMs) {
        ZonedDateTime time = Instant.ofEpochMilli(wallMs).atZone(ZoneId.systemDefault());
        boolean twice = !time.withEarlierOffsetAtOverlap().equals(time.withLaterOffsetAtOverlap());
        return DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS" + (twice ? " xxx" : ""), Locale.ROOT)
                .format(time);
    }

    public static String site(int number, String name) {
        return "site " + number + (name.isEmpty() ? "" : " (" + name + ")");
    }

    @Override
    public String toString() {
        return text.toString();
    }
}
