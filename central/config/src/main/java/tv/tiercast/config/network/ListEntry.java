package tv.tiercast.config.network;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One entry of an M3U list. The format has no grammar, so this takes what players take. */
record ListEntry(int line, String name, Map<String, String> attributes, String address) {
    /** Leaves room for the number that a repeated name gets. */
    private static final int MAX_NAME_CHARS = NetworkCheck.MAX_NAME_CHARS - " (65535)".length();

    private static final String ATTRIBUTE = "(?<![\\w-])(?<key>[\\w-]++)\\s*+="
            + "(?:\\s*+\"(?<double>[^\"]*+)\"|\\s*+'(?<single>.*?)(?:'(?=[\\s,]|$)|$)|(?<bare>[^\\s,]*+))";

    /** The name follows the first comma that is in no value, and that no further attribute follows. */
    private static final Pattern PART =
            Pattern.compile(ATTRIBUTE + "|,(?![\\s,]*+(?:[\\w-]++\\s*+=\\s*+[\"']|\\w++-[\\w-]++=|radio=))(?<name>.*)");

    /**
     * @param info its {@code #EXTINF} line, or nothing
     * @param group that of its {@code #EXTGRP} line, or nothing
     */
    static ListEntry parse(int line, String info, String group, String url) {
        Map<String, String> attributes = new HashMap<>(Map.of("group-title", group));
        String name = "";
        Matcher part = PART.matcher(info);
        while (part.find()) {
            if (part.group("key") == null) {
                name = part.group("name");
            } else {
                attributes.put(
                        part.group("key").toLowerCase(Locale.ROOT),
                        firstOf(part.group("double"), part.group("single"), part.group("bare")));
            }
        }
        String address = url.replaceFirst("\\|.*", ""); // Kodi's options
        String shown =
                CharMatcher.javaIsoControl().replaceFrom(firstOf(name, attributes.get("tvg-name"), address), ' ');
        return new ListEntry(line, Ascii.truncate(shown, MAX_NAME_CHARS, "..."), attributes, address);
    }

    /** As written; empty if it has none. */
    String number() {
        return firstOf(attributes.get("tvg-chno"), attributes.get("channel-number"));
    }

    String group() {
        return attributes.getOrDefault("group-title", "");
    }

    /** Empty unless the entry says. */
    Optional<Boolean> isRadio() {
        return switch (attributes.getOrDefault("radio", "").toLowerCase(Locale.ROOT)) {
            case "true", "yes", "1" -> Optional.of(true);
            case "false", "no", "0" -> Optional.of(false);
            default -> Optional.empty();
        };
    }

    private static String firstOf(@Nullable String... texts) {
        return Stream.of(texts)
                .map(text -> text == null ? "" : text.strip())
                .filter(text -> !text.isEmpty())
                .findFirst()
                .orElse("");
    }
}
