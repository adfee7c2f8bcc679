package tv.tiercast.cli.operate;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAdjusters;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.BadInputException;

/** Times on the command line, as people say them. */
final class Moments {
    static final String FORMS = "such as 7d, 90m, 20:15, 'yesterday 20:15', 'friday 20:15' or '2027-01-08 20:15'";

    private static final Pattern AGO = Pattern.compile("(\\d+) ?([smhd])(?: ago)?");
    private static final Pattern LATER = Pattern.compile("in (\\d+) ?([smhd])");
    private static final Pattern DAY_AND_TIME = Pattern.compile(
            "(?<day>\\d{4}-\\d\\d-\\d\\d|[a-z]+)?[ t]?(?:(?<time>\\d?\\d:\\d\\d(?::\\d\\d(?:\\.\\d{1,9})?)?) ?(?<zone>z|utc|[+-]\\d\\d(?::?\\d\\d)?)?)?");

    private Moments() {}

    /** In Unix milliseconds, by this machine's clock and time zone. Nothing given is 0. */
    static long wallMs(@Nullable String text) {
        return text == null ? 0 : wallMs(text, ZonedDateTime.now(ZoneId.systemDefault()));
    }

    /** The same for a time to come. */
    static long comingWallMs(@Nullable String text) {
        return text == null ? 0 : comingWallMs(text, ZonedDateTime.now(ZoneId.systemDefault()));
    }

    /** A time of day alone, or with a weekday, is the next such time. The present minute still counts. */
    static long comingWallMs(String text, ZonedDateTime now) {
        if (AGO.matcher(text.strip()).matches()) {
            throw new BadInputException("'" + text + "' is not a time such as 19:30, 'saturday 19:30' or 'in 90m'");
        }
        Matcher later = LATER.matcher(text.strip());
        return later.matches()
                ? now.plusSeconds(Durations.seconds(later.group(1) + later.group(2)))
                        .toInstant()
                        .toEpochMilli()
                : wallMs(text, now, true);
    }

    /** A time of day alone, or with a weekday, is the last such time that has passed. */
    static long wallMs(String text, ZonedDateTime now) {
        return wallMs(text, now, false);
    }

    private static long wallMs(String text, ZonedDateTime now, boolean coming) {
        String plain = text.strip().toLowerCase(Locale.ROOT).replaceAll("\\s+", " ");
        try {
            long wallMs = plain.matches("\\d{13}")
                    ? Long.parseLong(plain)
                    : read(plain, now, coming).toInstant().toEpochMilli();
            if (wallMs <= 0) {
                throw new BadInputException("'" + text + "' is too long ago");
            }
            return wallMs;
        } catch (DateTimeException | IllegalArgumentException e) {
            throw new BadInputException("'" + text + "' is not a time " + FORMS, e);
        }
    }

    private static ZonedDateTime read(String text, ZonedDateTime here, boolean coming) {
        Matcher ago = AGO.matcher(text);
        if (text.equals("now") || ago.matches()) {
            return text.equals("now") ? here : here.minusSeconds(Durations.seconds(ago.group(1) + ago.group(2)));
        }
        Matcher parts = DAY_AND_TIME.matcher(text);
        if (text.isEmpty() || !parts.matches()) {
            throw new DateTimeException(text);
        }
        ZonedDateTime now = parts.group("zone") == null
                ? here
                : here.withZoneSameInstant(ZoneId.of(parts.group("zone").toUpperCase(Locale.ROOT)));
        LocalTime time = parts.group("time") == null
                ? LocalTime.MIDNIGHT
                : LocalTime.parse(parts.group("time").replaceFirst("^(\\d):", "0$1:"));
        ZonedDateTime today = now.toLocalDate().atTime(time).atZone(now.getZone());
        ZonedDateTime minute = now.truncatedTo(ChronoUnit.MINUTES);
        LocalDate latest = now.toLocalDate().minusDays(today.isAfter(now) ? 1 : 0);
        LocalDate next =
                now.toLocalDate().plusDays(today.withLaterOffsetAtOverlap().isBefore(minute) ? 1 : 0);
        String day = Objects.requireNonNullElse(parts.group("day"), "");
        LocalDate date = coming && day.equals("tomorrow")
                ? now.toLocalDate().plusDays(1)
                : switch (day) {
                    case "" -> coming ? next : latest;

                    case "today" -> now.toLocalDate();
                    case "yesterday" -> now.toLocalDate().minusDays(1);
                    default ->
                        day.contains("-")
                                ? LocalDate.parse(day)
                                : (coming ? next.plusDays(6) : latest)
                                        .with(TemporalAdjusters.previousOrSame(
                                                DayOfWeek.valueOf(day.toUpperCase(Locale.ROOT))));
                };
        // These differ in the hour that comes twice when summer time ends.
        ZonedDateTime first = date.atTime(time).atZone(now.getZone());
        ZonedDateTime second = first.withLaterOffsetAtOverlap();
        if (first.equals(second) || (coming ? first.isBefore(minute) : second.isAfter(now))) {
            return coming ? second : first;
        }
        throw new BadInputException("'" + text + "' comes twice, since summer time ends; add the zone, "
                + first.getOffset() + " or " + second.getOffset());
    }
}
