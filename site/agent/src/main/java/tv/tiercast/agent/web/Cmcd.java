package tv.tiercast.agent.web;

import com.google.common.base.Splitter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads a player's throughput from Common Media Client Data (CTA-5004), version 1 or 2. A value of the wrong type counts
 * as absent. A call that measures nothing is still a sign of life.
 */
final class Cmcd {
    static final String QUERY = "CMCD";
    static final List<String> HEADERS = List.of("CMCD-Request", "CMCD-Object", "CMCD-Status", "CMCD-Session");

    /** Manifests, audio, captions, timed text and keys: such small objects say little of what the link can carry. */
    private static final Set<String> IGNORED_OBJECTS = Set.of("m", "a", "c", "tt", "k");

    /** Paused, ended, failed or quit. Such a player loads nothing, and only repeats its last estimate. */
    private static final Set<String> IDLE_STATES = Set.of("a", "e", "f", "q");

    /** Starting or preloading. Such a player's estimate is still its built-in guess. */
    private static final Set<String> EARLY_STATES = Set.of("s", "d");

    /** The link filter would not use an older report. */
    private static final long MAX_AGE_MS = 4_000;

    private static final long MAX_LEAD_MS = 1_000;

    /** A key, alone or with a value. A quoted string, alone or in a list, may hold commas and escaped quotes. */
    private static final Pattern PAIR = Pattern.compile(
            "\\G[\\s,]*+([^=,\"\\s]++)(?:=((?:\"(?:[^\"\\\\]++|\\\\.)*+\"|[^,\"]++)*+))?\\s*+(?:,[\\s,]*+|$)");

    /** A whole number, perhaps with the type of object that it is about. */
    private static final Pattern ITEM = Pattern.compile("(\\d{1,15})(?:;([a-z]++))?");

    private static final long UNKNOWN = -1;
    private static final Unmeasured NO_THROUGHPUT =
            new Unmeasured("it has no 'mtp' for video; examples/cmcd has a set-up for each player");

    private Cmcd() {}

    /** A measurement, or why there is none. */
    sealed interface Finding permits Throughput, Unmeasured {}

    record Unmeasured(String why) implements Finding {}

    /**
     * The newest throughput in a call.
     *
     * @param parts the values of the CMCD headers and of the decoded query argument, which make one record
     * @param events the body of an event report: a record on each line, the oldest first
     * @param sentWallMs when the call was sent: on the player's clock if it says, and else on ours
     */
    static Finding read(List<String> parts, String events, long sentWallMs) {
        List<Map<String, String>> records = Stream.concat(
                        Stream.of(parts), events.lines().map(List::of))
                .map(Cmcd::record)
                .filter(record -> !record.isEmpty())
                .toList();
        // A player's clock may be a little ahead of ours.
        long newestMs = Math.max(
                sentWallMs, records.stream().mapToLong(Cmcd::madeMs).max().orElse(UNKNOWN));
        Finding best = NO_THROUGHPUT;
        for (Map<String, String> record : records) {
            Finding found = judge(record, madeMs(record) == UNKNOWN ? 0 : newestMs - madeMs(record));
            best = found instanceof Throughput || !(best instanceof Throughput || found.equals(NO_THROUGHPUT))
                    ? found
                    : best;
        }
        return best instanceof Throughput && newestMs > sentWallMs + MAX_LEAD_MS
                ? misdated(newestMs - sentWallMs, "ahead")
                : best;
    }

    private static Finding judge(Map<String, String> record, long ageMs) {
        String state = record.getOrDefault("sta", "");
        long kbps = number(record, "mtp");
        boolean stalled = isSet(record, "bs") || state.equals("r");
        if (IGNORED_OBJECTS.contains(record.getOrDefault("ot", ""))) {
            return new Unmeasured("it is not about video");
        }
        if (IDLE_STATES.contains(state)) {
            return new Unmeasured("the player is not playing");
        }
        if (EARLY_STATES.contains(state) || (isSet(record, "su") && (kbps <= 0 || !(stalled || state.equals("p"))))) {
            return new Unmeasured("the player is starting, and has only a guess");
        }
        if (kbps <= 0 || kbps > Integer.MAX_VALUE) {
            return NO_THROUGHPUT;
        }
        return ageMs >= MAX_AGE_MS
                ? misdated(ageMs, "ago")
                : new Throughput((int) kbps, number(record, "br"), number(record, "bl"), stalled, ageMs);
    }

    private static Unmeasured misdated(long offMs, String way) {
        return new Unmeasured("its 'ts' is " + offMs + " ms " + way
                + "; send events at once, and add &sent=UNIX_MS if the player's clock may be wrong");
    }

    /** The event for a response bears the time of its request. */
    private static long madeMs(Map<String, String> record) {
        long stampMs = number(record, "ts");
        return stampMs == UNKNOWN ? UNKNOWN : stampMs + Math.max(0, number(record, "ttlb"));
    }

    private static boolean isSet(Map<String, String> record, String flag) {
        return record.containsKey(flag) && !"?0".equals(record.get(flag));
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
