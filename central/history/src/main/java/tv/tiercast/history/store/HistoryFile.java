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
 * A file, which never changes. Its name has the first and last minute of its rows in UTC, and the numbers of the first and
 * last writes that went into it, such as {@code 20270108T2015_20270108T2019_310_318.parquet}. Its <i>receipt</i> is an empty
 * file elsewhere, whose name adds the CRC-32C of its bytes. That outlasts the file, and so shows its loss.
 *
 * @param copied its rows came in {@link Parcels}. Such files are numbered apart, and release 0.6.0 reads all others.
 * @param fromMs the start of its first minute
 * @param lastMs the start of its last minute
 * @param checksum empty if it has no receipt, like a file of release 0.6.0
 * @param damaged it is set aside or missing
 */
record HistoryFile(
        HistoryTable table,
        boolean copied,
        long fromMs,
        long lastMs,
        long firstWrite,
        long lastWrite,
        String checksum,
        boolean damaged) {
    private static final Pattern NAME = Pattern.compile(
            "(\\d{8}T\\d{4})_(\\d{8}T\\d{4})_(\\d{1,18})_(\\d{1,18})\\.(?:parquet|(damaged|([0-9a-f]{8})))");
    private static final DateTimeFormatter MINUTE =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmm", Locale.ROOT).withZone(ZoneOffset.UTC);

    /** What the name of a file or a receipt says by itself. It is empty if that is not the history's. */
    static Optional<HistoryFile> named(HistoryTable table, boolean copied, String name) {
        Matcher parts = NAME.matcher(name);
        try {
            return parts.matches()
                    ? Optional.of(new HistoryFile(
                            table,
                            copied,
                            msOf(parts.group(1)),
                            msOf(parts.group(2)),
                            Long.parseLong(parts.group(3)),
                            Long.parseLong(parts.group(4)),
                            Strings.nullToEmpty(parts.group(6)),
                            parts.group(5) != null))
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

    String name(String ending) {
        return MINUTE.format(Instant.ofEpochMilli(fromMs)) + "_" + MINUTE.format(Instant.ofEpochMilli(lastMs)) + "_"
                + firstWrite + "_" + lastWrite + "." + ending;
    }

    /** What two of its names say together. */
    HistoryFile join(HistoryFile other) {
        return with(checksum.isEmpty() ? other.checksum : checksum, damaged && other.damaged);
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

    /** Whether it was made from the other, by a merge. Write numbers alone may repeat. */
    boolean supersedes(HistoryFile other) {
        return copied == other.copied
                && firstWrite <= other.firstWrite
                && lastWrite >= other.lastWrite
                && fromMs <= other.fromMs
                && lastMs >= other.lastMs
                && lastWrite - firstWrite > other.lastWrite - other.firstWrite;
    }

    HistoryFile with(String sum, boolean lost) {
        return new HistoryFile(table, copied, fromMs, lastMs, firstWrite, lastWrite, sum, lost);
    }

    private static long msOf(String minute) {
        return MINUTE.parse(minute, Instant::from).toEpochMilli();
    }
}
