package tv.tiercast.core.plan.solve;

import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.function.IntToDoubleFunction;

/**
 * Chooses one item from each channel's menu within a budget, one level at a time.
 *
 * <p>Every result is <em>maximal</em>: no channel could do better at any level with the room that is free or is spent
 * only on later levels. That is the {@code priority} promise.
 */
public final class Knapsack {
    private final Menu[] menus;
    private final int[] limits;
    private final int[] steps;
    private final int[] wanted;
    private final LongHeapPriorityQueue queue;

    // The first level that did not get all it wanted, and the gain per kbit/s of the first step denied to it.
    private int shortLevel = Levels.COUNT;
    private double price;

    private IntToDoubleFunction weights = channel -> 1;

    /** {@code limits} gives the last item that may be chosen from each menu. */
    public Knapsack(Menu[] menus, int[] limits) {
        this.menus = menus;
        this.limits = limits;
        this.steps = new int[menus.length];
        this.wanted = new int[menus.length];
        this.queue = new LongHeapPriorityQueue(menus.length);
    }

    /** Has each menu's gains count so many times, within their level. Results stay maximal. */
    public Knapsack weighted(IntToDoubleFunction byIndex) {
        weights = byIndex;
        return this;
    }

    /** The greedy choice. */
    public int[] fill(long budgetKbps) {
        int[] items = new int[menus.length];
        shortLevel = Levels.COUNT;
        climbFrom(0, items, budgetKbps);
        return items;
    }

    /** Every item may be chosen. */
    public static Knapsack of(Menu[] menus) {
        int[] limits = new int[menus.length];
        for (int c = 0; c < menus.length; c++) {
            limits[c] = menus[c].last();
        }
        return new Knapsack(menus, limits);
    }

    /**
     * The greedy choice that starts from where the channels stand, so that it takes nothing from a level unless what that
     * level has no longer fits.
     *
     * @param fullLevel the budget is known to serve the levels through this one in full; -1 for none
     * @param followsLinks whether uplink may be spent on those who are above their links
     */
    public int[] refill(MenuPosition[] positions, long budgetKbps, int fullLevel, boolean followsLinks) {
        int[] items = new int[menus.length];
        int[] kept = new int[menus.length];
        long left = budgetKbps;
        shortLevel = 0; // no price is needed, so no step is queued that does not fit
        for (int c = 0; c < menus.length; c++) {
            items[c] = menus[c].stripped(limits[c], fullLevel);
            left -= menus[c].kbps(items[c]);
        }
        for (int level = fullLevel + 1; level < Levels.COUNT; level++) {
            long keptKbps = 0;
            for (int c = 0; c < menus.length; c++) {
                kept[c] = Math.max(items[c], positions[c].kept(level));
                keptKbps += menus[c].kbps(kept[c]);
            }
            if (keptKbps <= budgetKbps) {
                System.arraycopy(kept, 0, items, 0, items.length);
                left = budgetKbps - keptKbps;
            }
            left = followsLinks || level != Levels.ABOVE_LINK ? climb(level, items, left) : left;
        }
        return items;
    }

    /** What it would cost to serve one level in full, from these items. */
    public long wantedKbps(int level, int[] items) {
        long extraKbps = 0;
        for (int c = 0; c < menus.length; c++) {
            wanted[c] = bestAt(level, c, items[c]);
            extraKbps += menus[c].kbps(wanted[c]) - menus[c].kbps(items[c]);
        }
        return extraKbps;
    }

    /**
     * A choice at least as good as the best one for {@code budgetKbps - slackKbps}, unless proving so takes more than
     * {@code maxSteps}: then it is the greedy one.
     */
    public int[] solve(long budgetKbps, long slackKbps, long maxSteps) {
        int[] greedy = fill(budgetKbps);
        if (shortLevel == Levels.COUNT) {
            return greedy;
        }
        int[] better = new CoreSearch(menus, limits, greedy, shortLevel, price).run(budgetKbps, slackKbps, maxSteps);
        return better == null ? greedy : madeMaximal(better, budgetKbps);
    }

    /** The gain per kbit/s of the first step that {@link #climb} had to deny; 0 if there was none. */
    public double price() {
        return price;
    }

    /** Improves one level with the room given, the steepest gain first, and returns the room left. */
    public long climb(int level, int[] items, long roomKbps) {
        long left = roomKbps - wantedKbps(level, items);
        if (left >= 0) {
            System.arraycopy(wanted, 0, items, 0, items.length);
            return left;
        }
        left = roomKbps;
        for (int c = 0; c < menus.length; c++) {
            offerStep(level, c, items[c], shortLevel <= level ? left : Long.MAX_VALUE);
        }
        while (!queue.isEmpty()) {
            int c = (int) queue.dequeueLong() & 0xFFFF;
            int extraKbps = menus[c].kbps(steps[c]) - menus[c].kbps(items[c]);
            if (extraKbps <= left) {
                left -= extraKbps;
                items[c] = steps[c];
            } else if (shortLevel > level) {
                shortLevel = level;
                price = slope(menus[c], level, items[c], steps[c]);
            }
            offerStep(level, c, items[c], shortLevel <= level ? left : Long.MAX_VALUE);
        }
        return left;
    }

    private void climbFrom(int firstLevel, int[] items, long roomKbps) {
        long left = roomKbps;
        for (int level = firstLevel; level < Levels.COUNT; level++) {
            left = climb(level, items, left);
        }
    }

    private int[] madeMaximal(int[] items, long budgetKbps) {
        int[] trial = new int[items.length];
        for (int level = shortLevel; level < Levels.COUNT; level++) {
            long roomKbps = budgetKbps;
            for (int c = 0; c < menus.length; c++) {
                trial[c] = menus[c].stripped(items[c], level);
                roomKbps -= menus[c].kbps(trial[c]);
            }
            long left = climb(level, trial, roomKbps);
            if (left < roomKbps) {
                climbFrom(level + 1, trial, left);
                return trial;
            }
        }
        return items;
    }

    private int bestAt(int level, int c, int item) {
        Menu menu = menus[c];
        return Math.max(item, menu.stripped(menu.reach(item, level, limits[c]), level));
    }

    /** Queues the channel's steepest step within the room, if it has one. */
    private void offerStep(int level, int c, int item, long roomKbps) {
        Menu menu = menus[c];
        int step = item;
        double steepest = 0;
        for (int next = item + 1; next <= wanted[c] && menu.kbps(next) - menu.kbps(item) <= roomKbps; next++) {
            double slope = slope(menu, level, item, next);
            if (slope > steepest) {
                steepest = slope;
                step = next;
            }
        }
        if (step != item) {
            steps[c] = step;
            // Equal steps are common, as most channels have one viewer. What they do for the next level decides.
            double nextSlope = level == Levels.LAST ? 0 : slope(menu, level + 1, item, step);
            queue.enqueue(steepestFirst(steepest * weights.applyAsDouble(c), nextSlope) | c);
        }
    }

    /** A queue key with 16 bits free for the channel: a float's bits sort as its value does. */
    private static long steepestFirst(double slope, double nextSlope) {
        long first = 0x7FFF_FFFFL - Float.floatToRawIntBits((float) slope);
        long second = (0x7FFF_FFFFL - Float.floatToRawIntBits((float) Math.max(0, nextSlope))) >> 15;
        return first << 32 | second << 16;
    }

    private static double slope(Menu menu, int level, int from, int to) {
        return (double) (menu.penalty(from, level) - menu.penalty(to, level)) / (menu.kbps(to) - menu.kbps(from));
    }
}
