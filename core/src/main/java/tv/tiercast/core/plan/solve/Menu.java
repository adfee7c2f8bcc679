package tv.tiercast.core.plan.solve;

import java.util.Arrays;

/**
 * The sets of tiers worth carrying for one channel, called items. Each item costs more uplink than the one before and
 * has a better penalty vector. Item 0 carries nothing; the last is the cheapest way to serve the channel best.
 */
public final class Menu {
    // A row of ints for each item. At each level it has two items, 16 bits each, which spare the solver a search.
    private static final int TIERS = 0;
    private static final int KBPS = 1;
    private static final int REACH_AND_STRIPPED = 2;
    private static final int WIDTH = REACH_AND_STRIPPED + Levels.COUNT;

    /** The items' vectors, one after another. */
    final long[] penalties;

    private final Census.Fingerprint census;
    private final int[] rows;
    private final int last;

    /** Copies the first {@code size} items. */
    Menu(Census.Fingerprint census, int[] tiers, int[] kbps, long[] penalties, int size) {
        this.census = census;
        this.penalties = Arrays.copyOf(penalties, size * Levels.COUNT);
        this.rows = new int[size * WIDTH];
        this.last = size - 1;
        for (int item = 0; item < size; item++) {
            rows[item * WIDTH + TIERS] = tiers[item];
            rows[item * WIDTH + KBPS] = kbps[item];
        }
        for (int item = 1; item < size; item++) {
            int gainLevel = gainLevel(item);
            for (int level = 0, at = item * WIDTH + REACH_AND_STRIPPED; level < Levels.COUNT; level++, at++) {
                int strippedBefore = rows[at - WIDTH];
                rows[at] = level < gainLevel ? strippedBefore : item;
            }
        }
        for (int level = 0; level < Levels.COUNT; level++) {
            int reach = last;
            for (int item = last, at = last * WIDTH + REACH_AND_STRIPPED + level; item >= 0; item--, at -= WIDTH) {
                rows[at] |= reach << 16;
                reach = (level == 0 ? 0 : rows[at - 1] & 0xFFFF) == item ? item - 1 : reach;
            }
        }
    }

    private Menu(Menu original, int item, int kbps) {
        this.census = original.census;
        this.penalties = original.penalties;
        this.rows = original.rows.clone();
        this.last = original.last;
        rows[item * WIDTH + KBPS] = kbps;
    }

    /** The same menu, but with another cost for one item, which must stay below that of each better one. */
    public Menu withCost(int item, int kbps) {
        return kbps == kbps(item) ? this : new Menu(this, item, kbps);
    }

    /** The best item from this one on, for one level, that costs no more than so much. */
    public int bestWithin(int item, int level, int kbps) {
        int best = item;
        for (int next = item + 1, reach = reach(item, level, last); next <= reach && kbps(next) <= kbps; next++) {
            best = penalty(next, level) < penalty(best, level) ? next : best;
        }
        return best;
    }

    public boolean isOf(Census other) {
        return other.has(census);
    }

    public int last() {
        return last;
    }

    public int tiers(int item) {
        return rows[item * WIDTH + TIERS];
    }

    public int kbps(int item) {
        return rows[item * WIDTH + KBPS];
    }

    long penalty(int item, int level) {
        return penalties[item * Levels.COUNT + level];
    }

    /** The item that carries exactly these tiers, or -1. */
    int itemOf(int tiers) {
        int item = last;
        while (item >= 0 && tiers(item) != tiers) {
            item--;
        }
        return item;
    }

    /** Whether an item gives a picture to everyone that can have one. */
    public boolean parksNobody(int item) {
        return firstPenalised(item) > Levels.LAST_PARKING;
    }

    /** Whether it also leaves nobody above its link. */
    public boolean givesAllAnOption(int item) {
        return firstPenalised(item) > Levels.ABOVE_LINK;
    }

    /** Whether its best item is better than another menu's, in the levels through this one. */
    public boolean beats(Menu other, int level) {
        int differing =
                Levels.firstDifference(penalties, last * Levels.COUNT, other.penalties, other.last * Levels.COUNT);
        return differing <= level && penalty(last, differing) < other.penalty(other.last, differing);
    }

    private int firstPenalised(int item) {
        int level = 0;
        while (level < Levels.COUNT && penalty(item, level) == 0) {
            level++;
        }
        return level;
    }

    /** The cheapest item that equals this one in the levels through {@code level}. */
    public int stripped(int item, int level) {
        return level < 0 ? 0 : rows[item * WIDTH + REACH_AND_STRIPPED + level] & 0xFFFF;
    }

    /** The item from {@code item} on that is the best buy for one level at this price per kbit/s. */
    public int bestBuy(int item, int level, double price) {
        int best = item;
        for (int next = item + 1, reach = reach(item, level, last()); next <= reach; next++) {
            if (penalty(best, level) - penalty(next, level) > price * (kbps(next) - kbps(best))) {
                best = next;
            }
        }
        return best;
    }

    /** The dearest item, up to {@code limit}, that equals this one in the levels before {@code level}. */
    int reach(int item, int level, int limit) {
        return Math.max(item, Math.min(limit, rows[item * WIDTH + REACH_AND_STRIPPED + level] >>> 16));
    }

    /** Adds, or takes away, what it costs to serve each level in full, with all before it. */
    public void addFullKbps(long[] kbpsByLevel, long sign) {
        for (int level = 0, at = last * WIDTH + REACH_AND_STRIPPED; level < Levels.COUNT; level++, at++) {
            kbpsByLevel[level] += sign * kbps(rows[at] & 0xFFFF);
        }
    }

    /** The first level that only the last item serves in full. */
    public int lastGainLevel() {
        return last == 0 ? 0 : gainLevel(last);
    }

    /** The first level at which an item is better than the one before. */
    private int gainLevel(int item) {
        return Levels.firstDifference(penalties, (item - 1) * Levels.COUNT, penalties, item * Levels.COUNT);
    }
}
