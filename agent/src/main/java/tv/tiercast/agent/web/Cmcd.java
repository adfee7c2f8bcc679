package tv.tiercast.agent.web;

import com.google.common.base.Splitter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a player's throughput from Common Media Client Data (CTA-5004), version 1 or 2. A value of the wrong type is
 * ignored: the player cannot mend it, and its call is still a sign of life.
 */
final class Cmcd {
    static final String QUERY = "CMCD";
    static final List<String> HEADERS = List.of("CMCD-Request", "CMCD-Object", "CMCD-Status", "CMCD-Session");

    /** Manifests, audio, captions, timed text and keys: such small objects say little of what the link can carry. */
    private static final Set<String> IGNORED_OBJECTS = Set.of("m", "a", "c", "tt", "k");

    /** Paused, ended, failed or quit. Such a player loads nothing, and only repeats its last estimate. */
    private static final Set<String> IDLE_STATES = Set.of("a", "e", "f", "q");

    /** A key, alone or with a value. A quoted string, alone or in a list, may hold commas and escaped quotes. */
    private static final Pattern PAIR = Pattern.compile(
            "\\G[\\s,]*+([^=,\"\\s]++)(?:=((?:\"(?:[^\"\\\\]++|\\\\.)*+\"|[^,\"]++)*+))?\\s*+(?:,[\\s,]*+|$)");

    /** A whole number, perhaps with the type of object that it is about. */
    private static final Pattern ITEM = Pattern.compile("(\\d{1,15})(?:;([a-z]++))?");

    private static final long UNKNOWN = -1;

    private Cmcd() {}

    /**
     * The newest throughput in a call, if it has one.
     *
     * @param parts the values of the CMCD headers and of the decoded query argument, which make one record
     * @param events the body of an event report: a record on each line, the oldest first
     */
    static @Nullable Throughput read(List<String> parts, String events) {
        Throughput newest = throughput(record(parts), 0);
        List<Map<String, String>> records = events.lines()
                .filter(line -> !line.isBlank())
                .map(line -> record(List.of(line)))
                .toList();
        // The player's clock is not ours, but it tells how long an event waited for the rest of its batch.
        long sentMs =
                records.stream().mapToLong(event -> number(event, "ts")).max().orElse(UNKNOWN);
        for (Map<String, String> event : records) {
            Throughput measured = throughput(event, sentMs - number(event, "ts"));
            newest = measured != null ? measured : newest;
        }
        return newest;
    }

    private static @Nullable Throughput throughput(Map<String, String> record, long ageMs) {
        String object = record.getOrDefault("ot", "");
        long kbps = number(record, "mtp");
        if (kbps <= 0
                || kbps > Integer.MAX_VALUE
                || IGNORED_OBJECTS.contains(object)
                || IDLE_STATES.contains(record.getOrDefault("sta", ""))) {
            return null;
        }
        boolean stalled = record.containsKey("bs") && !"?0".equals(record.get("bs"));
        return new Throughput((int) kbps, number(record, "bl"), stalled || "r".equals(record.get("sta")), ageMs);
    }

    /** A plain number, or of a list the one for video, or else the one that names no object. */
    private static long number(Map<String, String> record, String key) {
        String value = record.getOrDefault(key, "");
        boolean list = value.startsWith("(") && value.endsWith(")");
        long found = UNKNOWN;
        for (String text : list ? Splitter.on(' ').split(value.substring(1, value.length() - 1)) : List.of(value)) {
            Matcher item = ITEM.matcher(text);
            if (item.matches() && item.group(2) == null) {
                found = Long.parseLong(item.group(1));
            } else if (item.matches()
                    && (item.group(2).equals("v") || item.group(2).equals("av"))) {
                return Long.parseLong(item.group(1));
            }
        }
        return found;
    }

    private static Map<String, String> record(List<String> parts) {
        Map<String, String> pairs = new HashMap<>();
        parts.stream().filter(part -> !part.isBlank()).forEach(part -> split(part, pairs));
        return pairs;
    }

    private static void split(String part, Map<String, String> into) {
        Matcher pair = PAIR.matcher(part);
        int end = 0;
        while (pair.find()) {
            into.put(pair.group(1), pair.group(2) == null ? "" : pair.group(2).strip());
            end = pair.end();
        }
        if (end < part.length()) {
            throw Rejection.badRequest("CMCD is not a list of key=value pairs, from character " + (end + 1));
        }
    }
}
