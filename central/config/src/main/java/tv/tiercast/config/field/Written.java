package tv.tiercast.config.field;

import com.google.common.base.Ascii;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** The rules for values as people write them, whatever the file. */
public final class Written {
    /** The longest number that any reader takes. Parsing a longer one can take minutes. */
    public static final int MAX_NUMBER_CHARS = 100;

    public static final String AMBIGUOUS =
            "is ambiguous: write thousands with no separator, and a fraction with other than three decimals";

    private static final Pattern GROUPED_OR_DECIMAL = Pattern.compile("\\+?[1-9]\\d{0,2}[.,]\\d{3}");
    private static final int MAX_QUOTED_CHARS = 60;

    /** Quotation marks, strokes or their look-alikes, with nothing beside them but dashes and spaces. */
    private static final Pattern DITTO = Pattern.compile(
            "[\\p{Pd}\\h]*+[\"'`/|,\\uFF02\\p{Pi}\\p{Pf}\\u00B4\\u201A\\u201E\\u2032\\u2033\\u3003][\\p{P}\\p{Sk}|\\h]*+");

    private Written() {}

    /**
     * 3,100 and 3.100 are each three thousand one hundred in some countries, and a little over three in others. But a
     * frame rate of 23.976 is clear, because 23976 is above its {@code max}.
     */
    public static boolean isAmbiguous(String number, double max) {
        return GROUPED_OR_DECIMAL.matcher(number).matches() && Integer.parseInt(number.replaceAll("\\D", "")) <= max;
    }

    /** The field's text, unless that only points at the one above. */
    public static String noDitto(Fields place, String field, String text) {
        if (DITTO.matcher(text).matches()) {
            throw place.error("a ditto mark is no " + field + "; write it out every time");
        }
        return text;
    }

    public static Optional<Boolean> bool(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "yes" -> Optional.of(true);
            case "false", "no" -> Optional.of(false);
            default -> Optional.empty();
        };
    }

    /** In quotes, and cut short if it is long. */
    public static String quoted(String text) {
        return "'" + Ascii.truncate(text, MAX_QUOTED_CHARS, "...") + "'";
    }

    /** Whether it has no unpaired surrogate, and so can be stored as it is. */
    public static boolean isWhole(String text) {
        return text.codePoints().noneMatch(point -> Character.getType(point) == Character.SURROGATE);
    }
}
