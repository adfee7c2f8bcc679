package tv.tiercast.history.ask;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import tv.tiercast.history.row.CoveredSpan;
import tv.tiercast.history.row.HistoryGap;
import tv.tiercast.history.store.HistoryTable;

/**
 * Which controller answers for each minute of each shard: one that has it whole, and of those the leader, which knows best
 * whether a site is cut off. So nothing is counted twice, and one controller's gap is filled by another.
 */
final class BestCopies {
    private static final int WHOLE = 100;

    private record Copy(int controller, long parcel) {}

    private final Map<Integer, List<CoveredSpan>> shares = new TreeMap<>();
    private final int fromMinute;
    private final BitSet recorded = new BitSet();
    private final BitSet flawed = new BitSet();

    /** Of equal copies, the first counts. */
    BestCopies(Map<Integer, List<CoveredSpan>> coverage, Set<Integer> shards, int fromMinute, int toMinute) {
        this.fromMinute = fromMinute;
        int[] grades = new int[toMinute - fromMinute];
        Copy[] holders = new Copy[grades.length];
        for (int shard : shards) {
            Arrays.fill(grades, 0);
            Arrays.fill(holders, null);
            coverage.forEach((controller, spans) -> spans.stream()
                    .filter(span -> span.getShard() == shard)
                    .forEach(span -> {
                        Copy copy = new Copy(controller, span.getParcel());
                        int end = Math.min(toMinute, span.getToMinute()) - fromMinute;
                        for (int minute = Math.max(0, span.getFromMinute() - fromMinute); minute < end; minute++) {
                            if (span.getGrade() > grades[minute]) {
                                grades[minute] = span.getGrade();
                                holders[minute] = copy;
                            }
                        }
                    }));
            share(shard, grades, holders);
        }
    }

    /** The same span, graded so that it loses only if it is a part, and the other is longer by more than the slack. */
    static CoveredSpan favoured(CoveredSpan span, int slackS) {
        return span.toBuilder()
                .setGrade(span.getGrade() < WHOLE ? span.getGrade() + slackS : Integer.MAX_VALUE)
                .build();
    }

    /** By controller. */
    Map<Integer, List<CoveredSpan>> shares() {
        return shares;
    }

    /** How many of these minutes have anything recorded. */
    int recordedMinutes(long fromMs, long toMs) {
        return recorded.get(indexOf(fromMs), indexOf(toMs)).cardinality();
    }

    /** The times of which some shard has no whole copy. */
    List<HistoryGap> gaps() {
        List<HistoryGap> gaps = new ArrayList<>();
        for (int from = flawed.nextSetBit(0); from >= 0; ) {
            int to = from + 1;
            while (flawed.get(to) && recorded.get(to) == recorded.get(from)) {
                to++;
            }
            gaps.add(HistoryGap.newBuilder()
                    .setFromMs((fromMinute + from) * HistoryTable.MINUTE_MS)
                    .setToMs((fromMinute + to) * HistoryTable.MINUTE_MS)
                    .setExplanation(recorded.get(from) ? "only a part is recorded" : "nothing is recorded")
                    .build());
            from = flawed.nextSetBit(to);
        }
        return gaps;
    }

    private void share(int shard, int[] grades, Copy[] holders) {
        int from = 0;
        for (int minute = 0; minute < grades.length; minute++) {
            if (grades[minute] > 0) {
                recorded.set(minute);
            }
            if (grades[minute] < WHOLE) {
                flawed.set(minute);
            }
            if (minute + 1 == grades.length || !Objects.equals(holders[minute + 1], holders[from])) {
                if (holders[from] != null) {
                    shares.computeIfAbsent(holders[from].controller, controller -> new ArrayList<>())
                            .add(CoveredSpan.newBuilder()
                                    .setShard(shard)
                                    .setParcel(holders[from].parcel)
                                    .setFromMinute(fromMinute + from)
                                    .setToMinute(fromMinute + minute + 1)
                                    .build());
                }
                from = minute + 1;
            }
        }
    }

    private int indexOf(long wallMs) {
        return (int) Math.max(0, wallMs / HistoryTable.MINUTE_MS - fromMinute);
    }
}
