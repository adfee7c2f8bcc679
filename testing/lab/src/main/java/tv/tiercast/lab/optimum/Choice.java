package tv.tiercast.lab.optimum;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.quality.Quality;

/** A set of one channel's tiers that a site could carry, and the harm that its viewers are left with. */
final class Choice {
    /** Viewers parked by rank, then squared shortfalls by rank. Harms are compared in that order. */
    static final int TERMS = 2 * Priorities.COUNT;

    /** Shortfalls are summed as whole numbers, so that equal sums compare equal in any order. */
    private static final double SHORTFALL_UNITS = 1e11;

    final int tiers;
    final long kbps;
    final long[] harm = new long[TERMS];

    private Choice(Ladder ladder, int tiers, Map<Demand, Integer> viewers) {
        this.tiers = tiers;
        long sum = 0;
        for (int rest = tiers; rest != 0; rest &= rest - 1) {
            sum += ladder.kbps(Integer.numberOfTrailingZeros(rest));
        }
        this.kbps = sum;
        viewers.forEach((viewer, count) -> {
            int tier = viewer.bestOf(tiers);
            double shortfall = Math.max(0, viewer.goal() - (tier < 0 ? Quality.WORST : viewer.score(tier)));
            harm[viewer.rank()] += tier < 0 ? count : 0;
            harm[Priorities.COUNT + viewer.rank()] += count * (long) Math.ceil(shortfall * shortfall * SHORTFALL_UNITS);
        });
    }

    /** The sets worth having, from carrying nothing: each costs more than the one before, and harms less. */
    static List<Choice> worthwhile(List<Demand> channel, int maxGroups) {
        Ladder ladder = channel.get(0).ladder();
        Map<Demand, Integer> alike = new LinkedHashMap<>();
        channel.forEach(viewer -> alike.merge(viewer, 1, Integer::sum));
        List<Choice> all = new ArrayList<>();
        for (int tiers = 0; tiers < 1 << ladder.size(); tiers++) {
            if (Integer.bitCount(tiers) <= Math.min(maxGroups, alike.size())) {
                all.add(new Choice(ladder, tiers, alike));
            }
        }
        all.sort(Comparator.<Choice>comparingLong(choice -> choice.kbps).thenComparing(Choice::compareHarm));
        List<Choice> kept = new ArrayList<>();
        for (Choice choice : all) {
            if (kept.isEmpty() || choice.compareHarm(kept.get(kept.size() - 1)) < 0) {
                kept.add(choice);
            }
        }
        return kept;
    }

    private int compareHarm(Choice other) {
        return Arrays.compare(harm, other.harm);
    }
}
