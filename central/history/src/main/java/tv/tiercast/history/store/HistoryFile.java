package tv.tiercast.history.store;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file, which never changes. Its name has the first and last minute of its rows in UTC, and the numbers of the first and
 * last writes that went into it, such as {@code 20270108T2015_20270108T2019_310_318.parquet}.
 *
 * @param fromMs the start of its first minute
 * @param lastMs the start of its last minute
 */
record HistoryFile(HistoryTable table, long fromMs, long lastMs, long firstWrite, long lastWrite, boolean damaged) {
    private static final Pattern NAME =
            Pattern.compile("(\\d{8}T\\d{4})_(\\d{8}T\\d{4})_(\\d{1,18})_(\\d{1,18})\\.(parquet|damaged)");
    private static final DateTimeFormatter MINUTE =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmm", Locale.ROOT).withZone(ZoneOffset.UTC);

    /** Empty for a file that is not the history's. */
    static Optional<HistoryFile> named(HistoryTable table, String name) {
        Matcher parts = NAME.matcher(name);
        try {
            return parts.matches()
                    ? Optional.of(new HistoryFile(
                            table,
                            msOf(parts.group(1)),
                            msOf(parts.group(2)),
                            Long.parseLong(parts.group(3)),
                            Long.parseLong(parts.group(4)),
                            parts.group(5).equals("damaged")))
                    : Optional.empty();
        } catch (DateTimeException e) {
            return Optional.empty();
        }
    }

    String name() {
        return MINUTE.format(Instant.ofEpochMilli(fromMs)) + "_" + MINUTE.format(Instant.ofEpochMilli(lastMs)) + "_"
                + firstWrite + "_" + lastWrite + (damaged ? ".damaged" : ".parquet");
    }

    /** Files are merged within, and deleted by, the hour of their newest rows. */
    long hour() {
        return TimeUnit.MILLISECONDS.toHours(lastMs);
    }

    boolean overlaps(long startMs, long endMs) {
        return fromMs < endMs && lastMs + HistoryTable.MINUTE_MS > startMs;
    }

    boolean isMerged() {
        return firstWrite < lastWrite;
    }

    HistoryFile asDamaged() {
        return new HistoryFile(table, fromMs, lastMs, firstWrite, lastWrite, true);
    }

    private static long msOf(String minute) {
        return MINUTE.parse(minute, Instant::from).toEpochMilli();
    }
}
