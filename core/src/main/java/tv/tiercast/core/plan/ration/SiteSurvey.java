package tv.tiercast.core.plan.ration;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.plan.solve.Knapsack;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Menu;
import tv.tiercast.core.plan.solve.MenuPosition;

/**
 * The surveys of a site's channels, by rising number. A site keeps them from record to record while its budget binds, so
 * that a request there looks at two channels' viewers and not at the site's.
 */
public final class SiteSurvey {
    /** A live site does not search longer than this for better than the greedy plan: about 0.1 ms. */
    private static final long MAX_SEARCH_STEPS = 4000;

    /** Channels whose viewers have changed since they were surveyed. */
    final IntSet outdated = new IntLinkedOpenHashSet(0);

    final List<ChannelSurvey> channels = new ArrayList<>();
    final RunningTotals stayKbps = new RunningTotals(Priorities.COUNT);
    private final RunningTotals keptKbps = new RunningTotals(Levels.COUNT);
    private final IntArrayList numbers = new IntArrayList();

    public void noteChange(Ledger ledger, long viewer) {
        int slot = ledger.slotOf(viewer);
        if (slot != Ledger.NONE) {
            outdated.add(ledger.channel(slot));
        }
    }

    /** The least uplink that gives up nothing in the levels through this one. */
    long keptKbps(int level) {
        return keptKbps.get(level, this, ChannelSurvey::keptKbpsByLevel);
    }

    /** Whether every channel's groups give all that its viewers are entitled to. */
    boolean isServed() {
        for (int c = 0; c < channels.size(); c++) {
            if (!channels.get(c).served) {
                return false;
            }
        }
        return true;
    }

    /**
     * Solves the knapsack on the seats' preferences, and tells {@code carry} of each channel that is to have other tiers. The result is maximal, so nobody is
     * left below what it is entitled to who could have more at the cost of lower priorities alone.
     *
     * @param afresh whether to come within 1% of the budget of the optimum, whatever the channels carry now
     * @return whether everyone has all that it is entitled to
     */
    public boolean fit(long budgetKbps, boolean afresh, ObjIntConsumer<ChannelSurvey> carry) {
        ChannelSurvey[] channels = this.channels.toArray(new ChannelSurvey[0]);
        Menu[] menus = new Menu[channels.length];
        MenuPosition[] positions = new MenuPosition[channels.length];
        for (int c = 0; c < channels.length; c++) {
            menus[c] = channels[c].menu;
            positions[c] = channels[c].position;
        }
        Knapsack knapsack = Knapsack.of(menus);
        int[] items = afresh
                ? knapsack.solve(budgetKbps, budgetKbps / 100, MAX_SEARCH_STEPS)
                : knapsack.refill(positions, budgetKbps);

        record Waste(ChannelSurvey channel, int tiers, int kbps) {}
        List<Waste> wastes = new ArrayList<>();
        long roomKbps = budgetKbps;
        boolean served = true;
        for (int c = 0; c < channels.length; c++) {
            roomKbps -= menus[c].kbps(items[c]);
            served &= items[c] == menus[c].last();
            if (!channels[c].isAsGoodAs(items[c])) {
                carry.accept(channels[c], menus[c].tiers(items[c]));
            } else if (channels[c].openKbps > menus[c].kbps(items[c])) {
                int kbps = channels[c].openKbps - menus[c].kbps(items[c]);
                wastes.add(new Waste(channels[c], menus[c].tiers(items[c]), kbps));
            }
        }
        // These channels lose nothing by carrying less. As many as the room allows are spared the moves.
        wastes.sort(Comparator.comparingInt(Waste::kbps));
        for (Waste waste : wastes) {
            if (waste.kbps <= roomKbps) {
                roomKbps -= waste.kbps;
            } else {
                carry.accept(waste.channel, waste.tiers);
            }
        }
        return served;
    }

    @Nullable
    ChannelSurvey get(int channel) {
        int index = indexOf(channel);
        return index < 0 ? null : channels.get(index);
    }

    /** Replaces a channel's survey; null when nobody watches it. */
    public void put(int channel, @Nullable ChannelSurvey survey) {
        stayKbps.noteChange(channel);
        keptKbps.noteChange(channel);
        int index = indexOf(channel);
        if (survey == null) {
            if (index >= 0) {
                numbers.removeInt(index);
                channels.remove(index);
            }
        } else if (index >= 0) {
            channels.set(index, survey);
        } else {
            numbers.add(-index - 1, channel);
            channels.add(-index - 1, survey);
        }
    }

    private int indexOf(int channel) {
        return Arrays.binarySearch(numbers.elements(), 0, numbers.size(), channel);
    }
}
