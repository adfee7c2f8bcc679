package tv.tiercast.core.lineup;

import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;

/** A cut must not miss a site because someone typed its region another way. */
public final class Regions {
    /** With the accents and modifier letters that are typed for an apostrophe. */
    private static final Pattern GAPS = Pattern.compile("[\\p{Z}\\s\\p{P}\\p{Cf}`\\u00B4\\u02BC\\u2212]+");

    private static final Pattern GAP_BETWEEN_NUMBERS =
            Pattern.compile("(\\p{Nd}) (?=\\p{Nd})|(?<![^ ])([ivx]+) (?=[ivx]+(?![^ ]))");

    /** As in U.S.V.I., whose last letters are no numerals. */
    private static final Pattern INITIAL = Pattern.compile("(?<![\\p{L}\\p{M}])(\\p{L})\\. ?");

    private Regions() {}

    /** Equal for names that differ only in letter case, spaces, punctuation or how accents are encoded. 1-2 is not 12, nor I/II III. */
    public static String key(String region) {
        String words = Normalizer.normalize(
                GAPS.matcher(INITIAL.matcher(region).replaceAll("$1")).replaceAll(" "), Normalizer.Form.NFKC);
        return GAP_BETWEEN_NUMBERS
                .matcher(words.toLowerCase(Locale.ROOT))
                .replaceAll("$1$2-")
                .replace(" ", "");
    }
}
