package tv.tiercast.core.plan;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Builds channels' {@link Menu}s by trying sets of tiers from the top down. A lower tier joins a set only if it helps
 * someone, which leaves a handful of sets for most channels. One search serves many channels in turn, to spare arrays.
 */
final class MenuSearch {
    private static final int LEVELS = Levels.COUNT;
    private static final long TRACE_DIVISOR = 10_000;
    private static final long[] NO_BAR = {};
    private static final long[] ONLY_PINNED =
            LongStream.generate(() -> Long.MAX_VALUE).limit(LEVELS).toArray();

    private final long[] vector = new long[LEVELS];

    /** A row for each tier and then for each depth of the search: each kind's total penalty there, or its least so far. */
    private long[] table = new long[32];

    private int[] levelOfKind = new int[4];

    // The menu so far.
    private int[] tiers = new int[8];
    private int[] kbps = new int[8];
    private long[] penalties = new long[8 * LEVELS];
    private int size;

    private int kinds;
    private int firstDepthRow;
    private int lastDepthRow;
    private int pinned;

    /** The least cost so far of a set that parks nobody. */
    private int floorKbps;

    /** A set without all the {@link #pinned} tiers must count as worse than this. */
    private long[] bar = NO_BAR;

    Menu menuOf(Roster roster) {
        tabulate(roster);
        int candidates = candidates(roster.ladder.size()) & ~roster.barred();
        pinned = roster.pinned();
        size = 0;
        bar = NO_BAR;
        searchAll(roster, candidates);
        if ((tiers[size - 1] & pinned) != pinned) {
            protectUnmeasured(roster, candidates);
        }
        return new Menu(tiers, kbps, penalties, size);
    }

    /** The best set moves an unmeasured viewer to keep within max_groups, which only avoiding the slate can justify. */
    private void protectUnmeasured(Roster roster, int candidates) {
        long[] best = lastPenalty();
        size = 0;
        bar = ONLY_PINNED;
        searchAll(roster, candidates);
        boolean parksNoMore = size > 0 && Levels.firstDifference(lastPenalty(), 0, best, 0) > Levels.LAST_PARKING;
        bar = parksNoMore ? lastPenalty() : NO_BAR;
        searchAll(roster, candidates);
    }

    private long[] lastPenalty() {
        return Arrays.copyOfRange(penalties, (size - 1) * LEVELS, size * LEVELS);
    }

    private void tabulate(Roster roster) {
        kinds = roster.census.kinds();
        firstDepthRow = roster.ladder.size() * kinds;
        lastDepthRow = firstDepthRow + Math.min(Math.min(roster.maxGroups, kinds), roster.ladder.size()) * kinds;
        table = LongArrays.ensureCapacity(table, lastDepthRow + kinds, 0);
        levelOfKind = IntArrays.ensureCapacity(levelOfKind, kinds, 0);
        for (int kind = 0; kind < kinds; kind++) {
            Demand demand = roster.census.demand(kind);
            long viewers = roster.census.viewers(kind);
            levelOfKind[kind] = Levels.shortfall(demand.rank);
            for (int tier = 0; tier < roster.ladder.size(); tier++) {
                table[tier * kinds + kind] = demand.totalPenalty(tier, viewers);
            }
            table[firstDepthRow + kind] = demand.options() == 0 ? 0 : Demand.UNUSABLE;
        }
    }

    /** Every tier but those that the next lower candidate equals or beats for everyone. */
    private int candidates(int ladderSize) {
        int useful = 0;
        int belowRow = firstDepthRow;
        for (int tier = 0; tier < ladderSize; tier++) {
            if (helps(tier, belowRow)) {
                useful |= 1 << tier;
                belowRow = tier * kinds;
            }
        }
        return useful;
    }

    private boolean helps(int tier, int row) {
        long signs = 0;
        for (int kind = 0; kind < kinds; kind++) {
            signs |= table[tier * kinds + kind] - table[row + kind];
        }
        return signs < 0;
    }

    private void searchAll(Roster roster, int candidates) {
        floorKbps = Integer.MAX_VALUE;
        consider(roster.census, firstDepthRow, 0, 0, true);
        extend(roster, firstDepthRow, 0, 0, candidates);
    }

    /** Tries each of the remaining tiers as the next below those chosen. */
    private void extend(Roster roster, int row, int chosen, int chosenKbps, int remaining) {
        int nextRow = row + kinds;
        for (int rest = remaining; rest != 0; rest &= rest - 1) {
            int tier = Integer.numberOfTrailingZeros(rest);
            long gains = 0;
            long penaltyBits = 0;
            for (int kind = 0; kind < kinds; kind++) {
                // The lesser of two penalties, without a branch that would be mispredicted.
                long change = table[tier * kinds + kind] - table[row + kind];
                long least = table[row + kind] + (change & change >> 63);
                table[nextRow + kind] = least;
                gains |= change;
                penaltyBits |= least;
            }
            if (gains < 0) {
                int set = chosen | 1 << tier;
                int setKbps = chosenKbps + roster.ladder.kbps(tier);
                boolean parks = penaltyBits == Demand.UNUSABLE;
                if (!parks || setKbps < floorKbps) {
                    consider(roster.census, nextRow, set, setKbps, parks);
                }
                int below = remaining & ((1 << tier) - 1);
                if (below != 0 && nextRow < lastDepthRow) {
                    extend(roster, nextRow, set, setKbps, below);
                }
            }
        }
    }

    private void consider(Census census, int row, int set, int setKbps, boolean parks) {
        Arrays.fill(vector, 0);
        for (int kind = 0; kind < kinds; kind++) {
            if (table[row + kind] == Demand.UNUSABLE) {
                census.demand(kind).addParked(vector, census.viewers(kind));
            } else {
                vector[levelOfKind[kind]] += table[row + kind];
            }
        }
        if ((set & pinned) != pinned && bar.length > 0 && Levels.compare(vector, 0, bar, 0) <= 0) {
            if (bar == ONLY_PINNED) {
                return;
            }
            sinkBelowBar(census, set);
        }
        insert(set, setKbps);
        floorKbps = parks ? floorKbps : Math.min(floorKbps, setKbps);
    }

    /**
     * The set gets no credit for what moving unmeasured viewers gains, but stays on offer for a cut that needs it. From their
     * level on, a trace of its own penalty keeps such sets in order among themselves.
     */
    private void sinkBelowBar(Census census, int set) {
        int firstMoved = LEVELS;
        for (int kind = 0; kind < kinds; kind++) {
            if ((census.demand(kind).pinned & pinned & ~set) != 0) {
                firstMoved = Math.min(firstMoved, levelOfKind[kind]);
            }
        }
        for (int level = 0; level < LEVELS; level++) {
            long trace = level < firstMoved ? 0 : 1 + Math.min(vector[level], bar[level]) / TRACE_DIVISOR;
            vector[level] = Math.max(vector[level], bar[level]) + trace;
        }
    }

    /** Adds the set unless an item is as good for no more, and drops the items that it makes pointless. */
    private void insert(int chosen, int chosenKbps) {
        int from = size;
        while (from > 0 && kbps[from - 1] > chosenKbps) {
            from--;
        }
        if (from > 0 && Levels.compare(penalties, (from - 1) * LEVELS, vector, 0) <= 0) {
            return;
        }
        int to = from;
        while (to < size && Levels.compare(penalties, to * LEVELS, vector, 0) >= 0) {
            to++;
        }
        if (from > 0 && kbps[from - 1] == chosenKbps) {
            from--;
        }
        if (size == tiers.length) {
            tiers = Arrays.copyOf(tiers, 2 * size);
            kbps = Arrays.copyOf(kbps, 2 * size);
            penalties = Arrays.copyOf(penalties, 2 * size * LEVELS);
        }
        if (to < size) {
            System.arraycopy(tiers, to, tiers, from + 1, size - to);
            System.arraycopy(kbps, to, kbps, from + 1, size - to);
            System.arraycopy(penalties, to * LEVELS, penalties, (from + 1) * LEVELS, (size - to) * LEVELS);
        }
        size += from + 1 - to;
        tiers[from] = chosen;
        kbps[from] = chosenKbps;
        System.arraycopy(vector, 0, penalties, from * LEVELS, LEVELS);
    }
}
