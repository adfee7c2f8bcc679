package tv.tiercast.core.chain;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.Change;

/** What a driven switch has lately refused. A driver does not say what it lacks, so only what was tried alone is blamed. */
final class SwitchRefusals {
    static final long BARRED_MS = 10_000;
    /** Those that wait take turns, the one that was refused longest ago first. */
    private static final long REMEMBERED_MS = 600_000;

    private static final long NEVER = Long.MIN_VALUE / 2;
    private static final String SEVERAL_LINES = " several";
    private static final String ANY_LINE = " any";

    /** What some changes ask of the switch: to open this group, or with channel 0 only to use open ones, for this line. */
    record Ask(int channel, int kbps, String line) {
        /** Null if they ask for several things. */
        static @Nullable Ask of(List<Change> changes, SplitChanges split) {
            List<Ask> groups = changes.stream()
                    .map(change -> ofGroup(change, split))
                    .distinct()
                    .toList();
            Set<String> lines = split.linesOf(changes);
            return groups.size() != 1
                    ? null
                    : groups.get(0).by(lines.size() == 1 ? lines.iterator().next() : SEVERAL_LINES);
        }

        static Ask ofGroup(Change change, SplitChanges split) {
            return split.opens(change)
                    ? new Ask(change.getChannel(), change.getKbps(), SEVERAL_LINES)
                    : new Ask(0, 0, SEVERAL_LINES);
        }

        private Ask by(String other) {
            return new Ask(channel, kbps, other);
        }

        /** A group's single lines share one turn. */
        private Ask turn() {
            return line.equals(SEVERAL_LINES) ? this : by(ANY_LINE);
        }
    }

    private final Map<Ask, Long> refusedAtMs = new HashMap<>();
    private long groupRefusedAtMs = NEVER;
    private int mostGroups;
    // Moves that wait are refused again and again, perhaps for their ports, so they prove nothing against a request.
    private long fullForMovesAtMs = NEVER;
    private long fullForRequestsAtMs = NEVER;

    void add(Ask ask, boolean requested, int carriedGroups, long nowMs) {
        refusedAtMs.values().removeIf(atMs -> nowMs - atMs > REMEMBERED_MS);
        refusedAtMs.put(ask, nowMs);
        refusedAtMs.put(ask.turn(), nowMs);
        if (ask.channel == 0) {
            return;
        }
        if (nowMs - groupRefusedAtMs < BARRED_MS) {
            mostGroups = carriedGroups;
            fullForMovesAtMs = nowMs;
            fullForRequestsAtMs = requested ? nowMs : fullForRequestsAtMs;
        }
        groupRefusedAtMs = nowMs;
    }

    boolean bars(Ask ask, long nowMs) {
        return nowMs - refusedAtMs(ask.channel == 0 ? ask : ask.turn()) < BARRED_MS;
    }

    int mostGroups(boolean requested, long nowMs) {
        return nowMs - (requested ? fullForRequestsAtMs : fullForMovesAtMs) < BARRED_MS
                ? mostGroups
                : Integer.MAX_VALUE;
    }

    Comparator<Ask> inTurn() {
        return Comparator.comparingLong((Ask ask) -> refusedAtMs(ask.turn())).thenComparingLong(this::refusedAtMs);
    }

    private long refusedAtMs(Ask ask) {
        return refusedAtMs.getOrDefault(ask, NEVER);
    }
}
