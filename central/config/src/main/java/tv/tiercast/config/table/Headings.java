package tv.tiercast.config.table;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The columns that one kind of table has, and the ways in which people spell their headings. */
public final class Headings {
    private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]+");
    private static final Pattern UNIT = Pattern.compile("_(percent|kbps|mbps|s)$");

    /** A name this long is still recognised with two slips; in a shorter one they make another word. */
    private static final int LONG_NAME_CHARS = 7;

    private final List<String> required;
    private final List<String> known;
    private final Map<String, String> byLetters = new HashMap<>();

    /** Names are in lower case, with underscores. */
    public Headings(List<String> required, List<String> optional) {
        this.required = required;
        this.known =
                Stream.concat(required.stream(), optional.stream()).distinct().toList();
        known.forEach(name -> byLetters.putIfAbsent(letters(name), name));
    }

    List<String> required() {
        return required;
    }

    boolean isKnown(String column) {
        return known.contains(column);
    }

    /** The known name that differs only in case, spaces and punctuation, or else the heading in lower case. */
    String column(String heading) {
        String lower = heading.toLowerCase(Locale.ROOT);
        return isKnown(lower) ? lower : byLetters.getOrDefault(letters(lower), lower);
    }

    /** The name that an unknown column was probably meant to have, among those that the table lacks. */
    Optional<String> meant(String unknown, List<String> columns) {
        List<String> lacking = new ArrayList<>(known);
        lacking.removeAll(columns);
        List<String> words = PUNCTUATION.splitAsStream(unknown).toList();
        return lacking.stream()
                .filter(name -> isNearly(letters(unknown), letters(name)) || isAmong(name, words))
                .findFirst();
    }

    /** Whether a heading has all of a name's words, whatever their order and its unit, and whatever else it has. */
    private static boolean isAmong(String name, List<String> words) {
        String bare = UNIT.matcher(name).replaceFirst("");
        String joined = letters(bare);
        return PUNCTUATION.splitAsStream(bare).allMatch(word -> words.contains(word) || words.contains(word + "s"))
                || (joined.length() >= LONG_NAME_CHARS
                        && words.stream().anyMatch(word -> word.contains(joined) || isNearly(word, joined)));
    }

    private static boolean isNearly(String written, String name) {
        return isWithin(written, name, name.length() < LONG_NAME_CHARS ? 1 : 2);
    }

    private static String letters(String name) {
        return PUNCTUATION
                .matcher(name.replace("%", "percent").replace("bit/s", "bps"))
                .replaceAll("");
    }

    /** A slip is a letter added, dropped or changed, or two letters swapped. */
    private static boolean isWithin(String a, String b, int slips) {
        if (slips < 0 || Math.abs(a.length() - b.length()) > slips) {
            return false;
        }
        if (a.isEmpty() || b.isEmpty()) {
            return true;
        }
        if (a.charAt(0) == b.charAt(0)) {
            return isWithin(a.substring(1), b.substring(1), slips);
        }
        boolean swapped = a.indexOf(b.charAt(0)) == 1 && b.indexOf(a.charAt(0)) == 1;
        return isWithin(a.substring(1), b, slips - 1)
                || isWithin(a, b.substring(1), slips - 1)
                || isWithin(a.substring(1), b.substring(1), slips - 1)
                || (swapped && isWithin(a.substring(2), b.substring(2), slips - 1));
    }
}
