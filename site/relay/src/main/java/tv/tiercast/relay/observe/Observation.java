package tv.tiercast.relay.observe;

import com.google.common.collect.Multiset;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** What a site's boxes draw, beside what they would draw under Tiercast, as means over some looks at them. */
final class Observation {
    /** What Tiercast would do with one line's join. */
    enum Fate {
        SAME_TIER,
        LOWER_TIER,
        HIGHER_TIER,
        PARKED,
        REFUSED,
        /** The agent has not answered yet. This one and the next two count in neither load. */
        UNANSWERED,
        NO_ROW,
        UNKNOWN_GROUP
    }

    static final String COLUMNS = "today_kbps,tiercast_kbps,budget_kbps,"
            + Arrays.stream(Fate.values())
                    .map(fate -> fate.name().toLowerCase(Locale.ROOT))
                    .collect(Collectors.joining(","));

    private final Map<Fate, Long> joins = new EnumMap<>(Fate.class);
    private long allJoins;
    private long looks;
    private long todayKbps;
    private long tiercastKbps;
    private long budgetKbps;
    private long peakTodayKbps;
    private long peakTiercastKbps;

    void add(long today, long tiercast, long budget, Multiset<Fate> fates) {
        looks++;
        todayKbps += today;
        tiercastKbps += tiercast;
        budgetKbps += budget;
        peakTodayKbps = Math.max(peakTodayKbps, today);
        peakTiercastKbps = Math.max(peakTiercastKbps, tiercast);
        fates.forEachEntry((fate, count) -> joins.merge(fate, (long) count, Long::sum));
        allJoins += fates.size();
    }

    long looks() {
        return looks;
    }

    String toRow() {
        StringBuilder row =
                new StringBuilder(todayKbps / looks + "," + tiercastKbps / looks + "," + budgetKbps / looks);
        for (Fate fate : Fate.values()) {
            row.append(String.format(Locale.ROOT, ",%.1f", (double) joins.getOrDefault(fate, 0L) / looks));
        }
        return row.toString();
    }

    /** The saving never stands without what it would have cost viewers. */
    String toSentence() {
        if (todayKbps == 0) {
            return "no line with an igmp_device has been seen on a tier's address, or the agent has not answered";
        }
        return String.format(
                Locale.ROOT,
                "the boxes have drawn %.1f Mbit/s (peak %.1f), and would have drawn %.1f (peak %.1f), a saving of %.0f%%;"
                        + " %.0f%% of viewing would have been on a lower tier, %.1f%% parked and %.1f%% refused, and %.0f%% is not covered",
                todayKbps / 1e3 / looks,
                peakTodayKbps / 1e3,
                tiercastKbps / 1e3 / looks,
                peakTiercastKbps / 1e3,
                100 - 100.0 * tiercastKbps / todayKbps,
                percent(Fate.LOWER_TIER),
                percent(Fate.PARKED),
                percent(Fate.REFUSED),
                percent(Fate.UNANSWERED) + percent(Fate.NO_ROW) + percent(Fate.UNKNOWN_GROUP));
    }

    private double percent(Fate fate) {
        return 100.0 * joins.getOrDefault(fate, 0L) / allJoins;
    }
}
