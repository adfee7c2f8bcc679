package tv.tiercast.core.plan.solve;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.Ladder;

/**
 * Builds channels' {@link Menu}s by trying sets of tiers from the top down. A lower tier joins a set only if it helps
 * someone, which leaves a handful of sets for most channels. One search serves the channels of one lineup in turn, to spare arrays.
 */
public final class MenuSearch {
    private static final int LEVELS = Levels.COUNT;

    private static final int RECENT_MENUS = 8;

    /** A request surveys its channels as they were and as they will be, and so does the next record. */
    private final @Nullable Menu[] recent = new Menu[RECENT_MENUS];

    private final Tastes tastes = new Tastes();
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

    /** The least cost so far of a set that parks nobody. */
    private int floorKbps;

    private int oldest;

    Menu menuOf(Ladder ladder, Census census, int maxGroups) {
        for (Menu menu : recent) {
            if (menu != null && menu.isOf(census)) {
                return menu;
            }
        }
        tastes.sum(census, ladder.size());
        tabulate(ladder, maxGroups);
        size = 0;
        floorKbps = Integer.MAX_VALUE;
        consider(firstDepthRow, 0, 0, true);
        extend(ladder, firstDepthRow, 0, 0, candidates(ladder.size()) | ladder.reserved());
        Menu menu = new Menu(census.fingerprint(), tiers, kbps, penalties, size);
        recent[oldest] = menu;
        oldest = (oldest + 1) % RECENT_MENUS;
        return menu;
    }

    private void tabulate(Ladder ladder, int maxGroups) {
        kinds = tastes.size();
        firstDepthRow = ladder.size() * kinds;
        lastDepthRow = firstDepthRow + Math.min(Math.min(maxGroups, kinds), ladder.size()) * kinds;
        table = LongArrays.ensureCapacity(table, lastDepthRow + kinds, 0);
        levelOfKind = IntArrays.ensureCapacity(levelOfKind, kinds, 0);
        for (int kind = 0; kind < kinds; kind++) {
            levelOfKind[kind] = Levels.shortfall(tastes.rank(kind));
            for (int tier = 0; tier < ladder.size(); tier++) {
                table[tier * kinds + kind] = tastes.penalty(kind, tier);
            }
            table[firstDepthRow + kind] = Preference.UNUSABLE;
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

    /** Tries each of the remaining tiers as the next below those chosen. */
    private void extend(Ladder ladder, int row, int chosen, int chosenKbps, int remaining) {
        int nextRow = row + kinds;
        for (int rest = remaining; rest != 0; rest &= rest - 1) {
            int tier = Integer.numberOfTrailingZeros(rest);
            int set = chosen | 1 << tier;
            int setKbps = chosenKbps + ladder.costKbps(tier);
            if (nextRow == lastDepthRow && setKbps >= floorKbps && (set & tastes.narrowest()) == 0) {
                continue; // it parks someone, and can take no further tier
            }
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
                boolean parks = penaltyBits == Preference.UNUSABLE;
                if (!parks || setKbps < floorKbps) {
                    consider(nextRow, set, setKbps, parks);
                }
                int below = remaining & ((1 << tier) - 1);
                if (below != 0 && nextRow < lastDepthRow) {
                    extend(ladder, nextRow, set, setKbps, below);
                }
            }
        }
    }

    private void consider(int row, int set, int setKbps, boolean parks) {
        Arrays.fill(vector, 0);
        for (int kind = 0; kind < kinds; kind++) {
            long penalty = table[row + kind];
            if (penalty >= Preference.LAST_RESORT) {
                tastes.addWithoutOption(kind, vector, penalty == Preference.LAST_RESORT);
            } else {
                vector[levelOfKind[kind]] += penalty;
            }
        }
        insert(set, setKbps);
        floorKbps = parks ? floorKbps : Math.min(floorKbps, setKbps);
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
