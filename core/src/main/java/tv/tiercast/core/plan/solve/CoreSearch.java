package tv.tiercast.core.plan.solve;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a better choice than the greedy one, which can waste up to one step's worth of budget.
 *
 * <p>Put the greedy price on uplink, and each item has a <em>regret</em>: how much worse it is than its menu's best buy.
 * A choice whose regrets add up to more than the greedy choice's distance from the linear bound cannot win. That rules
 * out nearly every item, and often all; dynamic programming tries the rest exactly.
 */
final class CoreSearch {
    @SuppressWarnings("ArrayRecordComponent") // states are never compared with equals
    private record State(
            long kbps,
            long[] penalty,
            double regret,
            int channel,
            int item,
            @Nullable State previous) {}

    private final Menu[] menus;
    private final int[] greedy;
    private final int level;
    private final double price;
    private final int[] first;
    private final int[] last;
    private final double[] bestBuy;

    /** {@code level} is the first that the greedy choice left short; all choices tried equal it before that. */
    CoreSearch(Menu[] menus, int[] limits, int[] greedy, int level, double price) {
        this.menus = menus;
        this.greedy = greedy;
        this.level = level;
        this.price = price;
        this.first = new int[menus.length];
        this.last = new int[menus.length];
        this.bestBuy = new double[menus.length];
        for (int c = 0; c < menus.length; c++) {
            first[c] = menus[c].stripped(greedy[c], level - 1);
            last[c] = menus[c].reach(greedy[c], level, limits[c]);
            bestBuy[c] = Double.MAX_VALUE;
            for (int item = first[c]; item <= last[c]; item++) {
                bestBuy[c] = Math.min(bestBuy[c], priced(c, item));
            }
        }
    }

    /** Null if the greedy choice is as good as any within {@code budgetKbps - slackKbps}, or the steps ran out. */
    int @Nullable [] run(long budgetKbps, long slackKbps, long maxSteps) {
        double allowance = price * (budgetKbps - slackKbps) * (1 + 1e-9);
        for (int c = 0; c < menus.length; c++) {
            allowance += menus[c].penalty(greedy[c], level) - bestBuy[c];
        }
        if (allowance < 0) {
            return null;
        }
        // States count from each channel's cheapest surviving item, so their cost only grows.
        int[] items = new int[menus.length];
        long roomKbps = budgetKbps;
        for (int c = 0; c < menus.length; c++) {
            items[c] = first[c];
            while (regret(c, items[c]) > allowance) {
                items[c]++;
            }
            roomKbps -= menus[c].kbps(items[c]);
        }
        List<State> states = List.of(new State(0, new long[Levels.COUNT], 0, -1, 0, null));
        long steps = 0;
        for (int c = 0; c < menus.length && !states.isEmpty() && steps <= maxSteps; c++) {
            IntArrayList survivors = survivors(c, items[c], allowance);
            if (survivors.size() > 1) {
                steps += (long) states.size() * survivors.size();
                states = extend(states, c, survivors, allowance, roomKbps);
            }
        }
        if (states.isEmpty() || steps > maxSteps || roomKbps < 0) {
            return null;
        }
        for (State state = states.get(states.size() - 1); state.previous != null; state = state.previous) {
            items[state.channel] = state.item;
        }
        return beatsGreedy(items) ? items : null;
    }

    private IntArrayList survivors(int c, int cheapest, double allowance) {
        IntArrayList survivors = new IntArrayList(2);
        for (int item = cheapest; item <= last[c]; item++) {
            if (regret(c, item) <= allowance) {
                survivors.add(item);
            }
        }
        return survivors;
    }

    /** Both lists run from cheap and bad to dear and good. */
    private List<State> extend(List<State> states, int c, IntArrayList survivors, double allowance, long roomKbps) {
        Menu menu = menus[c];
        int base = survivors.getInt(0);
        List<State> merged = List.of();
        for (int i = 0; i < survivors.size(); i++) {
            int item = survivors.getInt(i);
            int extraKbps = menu.kbps(item) - menu.kbps(base);
            double regret = regret(c, item);
            List<State> extended = new ArrayList<>();
            for (State state : states) {
                if (state.kbps + extraKbps <= roomKbps && state.regret + regret <= allowance) {
                    long[] penalty = item == base ? state.penalty : state.penalty.clone();
                    for (int later = level; item != base && later < Levels.COUNT; later++) {
                        penalty[later] += menu.penalty(item, later) - menu.penalty(base, later);
                    }
                    extended.add(new State(state.kbps + extraKbps, penalty, state.regret + regret, c, item, state));
                }
            }
            merged = merged.isEmpty() ? extended : merge(merged, extended);
        }
        return merged;
    }

    private static List<State> merge(List<State> a, List<State> b) {
        List<State> merged = new ArrayList<>(a.size() + b.size());
        int i = 0;
        int j = 0;
        while (i < a.size() || j < b.size()) {
            State next = j == b.size() || (i < a.size() && a.get(i).kbps <= b.get(j).kbps) ? a.get(i++) : b.get(j++);
            State before = merged.isEmpty() ? null : merged.get(merged.size() - 1);
            if (before == null || Levels.compare(next.penalty, 0, before.penalty, 0) < 0) {
                if (before != null && before.kbps == next.kbps) {
                    merged.remove(merged.size() - 1);
                }
                merged.add(next);
            }
        }
        return merged;
    }

    private boolean beatsGreedy(int[] items) {
        long[] change = new long[Levels.COUNT];
        long extraKbps = 0;
        for (int c = 0; c < menus.length; c++) {
            extraKbps += menus[c].kbps(items[c]) - menus[c].kbps(greedy[c]);
            for (int later = level; later < Levels.COUNT; later++) {
                change[later] += menus[c].penalty(items[c], later) - menus[c].penalty(greedy[c], later);
            }
        }
        int order = Levels.compare(change, 0, new long[Levels.COUNT], 0);
        return order < 0 || (order == 0 && extraKbps < 0);
    }

    private double regret(int c, int item) {
        return priced(c, item) - bestBuy[c];
    }

    private double priced(int c, int item) {
        return menus[c].penalty(item, level) + price * menus[c].kbps(item);
    }
}
