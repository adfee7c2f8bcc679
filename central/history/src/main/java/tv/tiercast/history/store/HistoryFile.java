package tv.tiercast.history.store;

import com.google.common.base.Strings;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * A file, which never changes. Its name has the first and last minute of its rows in UTC, the numbers of the first and
 * last writes that went into it, and the CRC-32C of its bytes, such as {@code 20270108T2015_20270108T2019_310_318_0badcafe.parquet}.
 *
 * @param fromMs the start of its first minute
 * @param lastMs the start of its last minute
 * @param checksum empty for a file of release 0.6.0
 */
record HistoryFile(
        HistoryTable table,
        long fromMs,
        long lastMs,
        long firstWrite,
        long lastWrite,
        String checksum,
        boolean damaged) {
    private static final Pattern NAME = Pattern.compile(
            "(\\d{8}T\\d{4})_(\\d{8}T\\d{4})_(\\d{1,18})_(\\d{1,18})(?:_([0-9a-f]{8}))?\\.(parquet|damaged)");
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
                            Strings.nullToEmpty(parts.group(5)),
                            parts.group(6).equals("damaged")))
                    : Optional.empty();
        } catch (DateTimeException e) {
            return Optional.empty();
        }
    }

    static String checksumOf(Path file) throws IOException {
        CRC32C sum = new CRC32C();
        byte[] block = new byte[64 << 10];
        try (InputStream bytes = Files.newInputStream(file)) {
            for (int read; (read = bytes.read(block)) >= 0; ) {
                sum.update(block, 0, read);
            }
        }
        return HexFormat.of().toHexDigits((int) sum.getValue());
    }

    String name() {
        return MINUTE.format(Instant.ofEpochMilli(fromMs)) + "_" + MINUTE.format(Instant.ofEpochMilli(lastMs)) + "_"
                + firstWrite + "_" + lastWrite + (checksum.isEmpty() ? "" : "_" + checksum)
                + (damaged ? ".damaged" : ".parquet");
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

    boolean awaitsConversion() {
        return checksum.isEmpty() && !damaged;
    }

    /** Whether it was made from the other, by a merge or a conversion. Write numbers alone may repeat. */
    boolean supersedes(HistoryFile other) {
        return firstWrite <= other.firstWrite
                && lastWrite >= other.lastWrite
                && fromMs <= other.fromMs
                && lastMs >= other.lastMs
                && (lastWrite - firstWrite > other.lastWrite - other.firstWrite
                        || (other.checksum.isEmpty() && !checksum.isEmpty()));
    }

    HistoryFile asDamaged() {
        return new HistoryFile(table, fromMs, lastMs, firstWrite, lastWrite, checksum, true);
    }

    private static long msOf(String minute) {
        return MINUTE.parse(minute, Instant::from).toEpochMilli();
    }
}
