package tv.tiercast.lab.optimum;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The best plan for one site at one moment, by dynamic programming over the budget. It shares no code with the planner
 * that it measures. It is exact while the budget is at most 50,000 times the rates' greatest common divisor (5 Gbit/s
 * for the built-in catalog); beyond that, a shortage is solved with rates rounded up.
 */
public final class Optimum {
    private static final int MAX_CELLS = 50_000;

    /** The tiers that each channel carries, as bits. */
    public record Plan(long kbps, Map<Integer, Integer> tiersByChannel) {
        /** -1 if it is parked. */
        public int tierOf(Demand viewer) {
            return viewer.bestOf(tiersByChannel.getOrDefault(viewer.ladder().number(), 0));
        }
    }

    private final List<Integer> channels = new ArrayList<>();
    private final List<List<Choice>> choices = new ArrayList<>();

    public Optimum(List<Demand> viewers, int maxGroups) {
        Map<Integer, List<Demand>> byChannel = new TreeMap<>();
        for (Demand viewer : viewers) {
            byChannel
                    .computeIfAbsent(viewer.ladder().number(), number -> new ArrayList<>())
                    .add(viewer);
        }
        byChannel.forEach((number, channel) -> {
            channels.add(number);
            choices.add(Choice.worthwhile(channel, maxGroups));
        });
    }

    /** The least uplink that puts everyone at goal, or as near as {@code max_groups} allows. */
    public long needKbps() {
        return choices.stream()
                .mapToLong(list -> list.get(list.size() - 1).kbps)
                .sum();
    }

    public Plan within(long budgetKbps) {
        int[] picks = budgetKbps >= needKbps()
                ? choices.stream().mapToInt(list -> list.size() - 1).toArray()
                : knapsack(budgetKbps);
        Map<Integer, Integer> tiers = new TreeMap<>();
        long kbps = 0;
        for (int i = 0; i < picks.length; i++) {
            Choice choice = choices.get(i).get(picks[i]);
            tiers.put(channels.get(i), choice.tiers);
            kbps += choice.kbps;
        }
        return new Plan(kbps, tiers);
    }

    private int[] knapsack(long budgetKbps) {
        long divisor = choices.stream()
                .flatMap(List::stream)
                .mapToLong(choice -> choice.kbps)
                .reduce(0, LongMath::gcd);
        long unitKbps = Math.max(divisor, (budgetKbps + MAX_CELLS - 1) / MAX_CELLS);
        int cells = (int) (budgetKbps / unitKbps) + 1;
        long[] least = new long[cells * Choice.TERMS]; // by cell: the least harm that so many units can buy
        short[][] picked = new short[choices.size()][cells];
        for (int channel = 0; channel < choices.size(); channel++) {
            List<Choice> list = choices.get(channel);
            int[] units =
                    list.stream().mapToInt(choice -> units(choice, unitKbps)).toArray();
            for (int cell = cells - 1; cell >= 0; cell--) {
                int best = 0;
                for (int pick = 1; pick < units.length && units[pick] <= cell; pick++) {
                    if (compare(least, cell - units[pick], list.get(pick).harm, cell - units[best], list.get(best).harm)
                            < 0) {
                        best = pick;
                    }
                }
                picked[channel][cell] = (short) best;
                for (int term = 0; term < Choice.TERMS; term++) {
                    least[cell * Choice.TERMS + term] =
                            least[(cell - units[best]) * Choice.TERMS + term] + list.get(best).harm[term];
                }
            }
        }
        int cell = cells - 1;
        long[] nothing = new long[Choice.TERMS];
        while (cell > 0 && compare(least, cell - 1, nothing, cell, nothing) == 0) {
            cell--;
        }
        int[] picks = new int[choices.size()];
        for (int channel = picks.length - 1; channel >= 0; channel--) {
            picks[channel] = picked[channel][cell];
            cell -= units(choices.get(channel).get(picks[channel]), unitKbps);
        }
        return picks;
    }

    private static int units(Choice choice, long unitKbps) {
        return (int) ((choice.kbps + unitKbps - 1) / unitKbps);
    }

    /** Compares two sums, each of a cell's harm and one more. */
    private static int compare(long[] least, int cell, long[] added, int otherCell, long[] otherAdded) {
        for (int term = 0; term < Choice.TERMS; term++) {
            long one = least[cell * Choice.TERMS + term] + added[term];
            long other = least[otherCell * Choice.TERMS + term] + otherAdded[term];
            if (one != other) {
                return Long.compare(one, other);
            }
        }
        return 0;
    }
}
