package tv.tiercast.client.receive;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import tv.tiercast.protocol.ts.TsPackets;

/**
 * Chooses the PID on which the player gets each track. A player picks a PID and a decoder once, so a PID keeps its codec
 * for good, and its language from tier to tier. A new track keeps the sender's PID if that is free.
 */
final class OutputPids {
    static final int MAP_PID = 0x1000;

    /** Lower PIDs are for the standards' own tables. */
    private static final int LEAST_TRACK_PID = 0x20;

    /** More than any map can hold. Beyond it, the PIDs that are out of use are forgotten. */
    private static final int MOST_REMEMBERED = 1_024;

    /** Why the program is another. */
    enum Change {
        /** The sender has changed its own map, and its word on what a PID carries is passed on. */
        TABLES,
        TIER,
        /** Tracks go in order, so that the sound plays on in the new channel's language. */
        CHANNEL
    }

    private record Meaning(String codec, String language, int sentOn) {
        Meaning(ProgramTrack track) {
            this(track.coding(), track.language(), track.pid());
        }

        boolean hasPidOf(Meaning other) {
            return sentOn == other.sentOn;
        }

        boolean hasLanguageOf(Meaning other) {
            return language.equals(other.language);
        }

        boolean mayHaveLanguageOf(Meaning other) {
            return language.isEmpty() || other.language.isEmpty();
        }
    }

    private final Map<Integer, Meaning> meanings = new LinkedHashMap<>();
    private final Map<Integer, Integer> bySentPid = new HashMap<>();

    void adopt(TsProgram program, Change change) {
        if (meanings.size() > MOST_REMEMBERED) {
            meanings.keySet().retainAll(bySentPid.values());
        }
        List<Integer> playing = List.copyOf(bySentPid.values());
        meanings.replaceAll((pid, known) -> change == Change.CHANNEL
                ? new Meaning(known.codec, "", -1)
                : playing.contains(pid) ? known : new Meaning(known.codec, known.language, -1));
        bySentPid.clear();
        List<Meaning> waiting =
                new ArrayList<>(program.tracks().stream().map(Meaning::new).toList());
        program.keyPids().forEach(pid -> waiting.add(new Meaning("keys on " + pid, "", pid)));
        for (BiPredicate<Meaning, Meaning> test : testsFor(change)) {
            waiting.removeIf(track -> takeOver(track, test));
        }
        waiting.removeIf(track -> isFree(track.sentOn) && assign(track, track.sentOn));
        int next = 0x100;
        for (Meaning track : waiting) {
            while (!isFree(next)) {
                next++;
            }
            assign(track, next);
        }
    }

    /** A PID that is no track stays as it is, or gets -1 if the output has another use for it. */
    int of(int sentPid) {
        return bySentPid.getOrDefault(sentPid, sentPid == MAP_PID || meanings.containsKey(sentPid) ? -1 : sentPid);
    }

    /** Which PID of its own codec a track takes over, with the surest test first. */
    private static List<BiPredicate<Meaning, Meaning>> testsFor(Change change) {
        return switch (change) {
            case TABLES -> List.of(Meaning::hasPidOf, Meaning::hasLanguageOf);
            case TIER ->
                List.of(
                        (known, track) -> known.hasPidOf(track) && known.hasLanguageOf(track),
                        (known, track) -> known.hasLanguageOf(track) && !track.language.isEmpty(),
                        (known, track) -> known.hasPidOf(track) && known.mayHaveLanguageOf(track),
                        Meaning::mayHaveLanguageOf);
            case CHANNEL -> List.of((known, track) -> true);
        };
    }

    private boolean takeOver(Meaning track, BiPredicate<Meaning, Meaning> test) {
        for (var known : meanings.entrySet()) {
            if (known.getValue().codec.equals(track.codec)
                    && !bySentPid.containsValue(known.getKey())
                    && test.test(known.getValue(), track)) {
                String language = track.language.isEmpty() ? known.getValue().language : track.language;
                return assign(new Meaning(track.codec, language, track.sentOn), known.getKey());
            }
        }
        return false;
    }

    private boolean assign(Meaning track, int pid) {
        meanings.put(pid, track);
        bySentPid.put(track.sentOn, pid);
        return true;
    }

    private boolean isFree(int pid) {
        return pid >= LEAST_TRACK_PID && pid < TsPackets.NULL_PID && pid != MAP_PID && !meanings.containsKey(pid);
    }
}
