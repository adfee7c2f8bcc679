package tv.tiercast.core.plan.ration;

import com.google.common.collect.Sets;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.solve.Knapsack;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Menu;
import tv.tiercast.core.plan.solve.MenuPosition;
import tv.tiercast.core.plan.solve.MenuSearch;

/**
 * The surveys of a site's channels, by rising number. A site keeps them from record to record while its budget binds, so
 * that a request there looks at two channels' viewers and not at the site's.
 */
public final class SiteSurvey {
    /** How a fit treats what the channels carry now. */
    public enum Fit {
        /** It comes within 1% of the budget of the optimum, whatever they carry. */
        AFRESH,
        /** It takes nothing from a level unless that no longer fits. */
        AS_THEY_STAND,
        /** The same, but those who are above their links stay there, since the parked have the first call on the room. */
        BEFORE_RESUMING
    }

    /** A live site does not search longer than this for better than the greedy plan: about 0.1 ms. */
    private static final long MAX_SEARCH_STEPS = 4000;

    private static final double[] WEIGHTS = {1, 16, 1_000};

    /** Channels whose viewers have changed since they were surveyed, or that were surveyed for a draft which has yet to stand. */
    final IntSet outdated = new IntLinkedOpenHashSet(0);

    /** It is of a draft that stood, which only {@link FreeRequests} have followed. */
    boolean stands;

    /** {@link WaitingClaims#unclaimedKbps} before those, or null if it was not worked out. */
    long @Nullable [] unclaimedKbps;

    final List<ChannelSurvey> channels = new ArrayList<>();
    final MenuSearch search = new MenuSearch();
    final ClaimSearch claimSearch = new ClaimSearch();
    private final IntArrayList numbers = new IntArrayList();
    private final long[] keptKbps = new long[Levels.COUNT];
    /** For each level, what it costs to serve that and all before it in full. */
    private final long[] fullKbps = new long[Levels.COUNT];
    /** A bit for each level whose total has been asked for, and is kept up to date since. */
    private int summedLevels;

    private int unserved;
    /** The channels that were surveyed with their rises barred. */
    private IntSet visited = IntSet.of();

    private IntUnaryOperator timesShaken = channel -> 0;
    private @Nullable ClaimIndex claims;

    /** What the site pays in advance. It is part of every total, and of no channel's cost. */
    private final long reservedKbps;

    public SiteSurvey(Lineup lineup) {
        reservedKbps = lineup.charges().reservedKbps();
        Arrays.fill(keptKbps, reservedKbps);
        Arrays.fill(fullKbps, reservedKbps);
    }

    public void noteChange(Ledger ledger, long viewer) {
        int slot = ledger.slotOf(viewer);
        if (slot != Ledger.NONE) {
            outdated.add(ledger.channel(slot));
        }
    }

    /** Takes what surfers have done, before each draft. */
    void follow(IntSet nowVisited, IntUnaryOperator nowShaken) {
        if (!visited.equals(nowVisited)) {
            outdated.addAll(Sets.symmetricDifference(visited, nowVisited));
        }
        visited = nowVisited;
        timesShaken = nowShaken;
    }

    /** The least uplink that gives up nothing in the levels through this one. */
    long keptKbps(int level) {
        if ((summedLevels >> level & 1) == 0) {
            summedLevels |= 1 << level;
            for (int c = 0; c < channels.size(); c++) {
                keptKbps[level] += channels.get(c).keptKbps(level);
            }
        }
        return keptKbps[level];
    }

    /** It holds until a channel's survey is next replaced. */
    ClaimIndex claims(Function<ChannelSurvey, ChannelClaims> claimsOf) {
        if (claims == null) {
            claims = new ClaimIndex(reservedKbps);
            numbers.forEach(claims::noteChange);
        }
        claims.update(this, claimsOf);
        return claims;
    }

    /** Whether every channel's groups give all that its viewers are entitled to. */
    boolean isServed() {
        return unserved == 0;
    }

    /**
     * Solves the knapsack on the seats' preferences, and tells {@code carry} of each channel that is to have other tiers. The result is maximal, so nobody is
     * left below what it is entitled to who could have more at the cost of lower priorities alone.
     *
     * @return whether everyone has all that it is entitled to
     */
    public boolean fit(long wholeBudgetKbps, Fit fit, ObjIntConsumer<ChannelSurvey> carry) {
        int full = fit == Fit.AFRESH ? -1 : lastFullLevel(wholeBudgetKbps, fit);
        // Those that have nothing at stake in the later levels, and carry just what the others need, stay out of it.
        ChannelSurvey[] channels = new ChannelSurvey[this.channels.size()];
        long budgetKbps = wholeBudgetKbps - reservedKbps;
        int open = 0;
        for (int c = 0; c < channels.length; c++) {
            ChannelSurvey channel = this.channels.get(c);
            if (channel.lastLevelAtStake <= full) {
                budgetKbps -= channel.openKbps;
            } else {
                channels[open++] = channel;
            }
        }
        return fit(Arrays.copyOf(channels, open), budgetKbps, full, fit, carry);
    }

    /** Through this level, the budget gives everyone all that it is entitled to. -1 if there is none. */
    private int lastFullLevel(long budgetKbps, Fit fit) {
        int level = fit == Fit.BEFORE_RESUMING ? Levels.LAST_PARKING : Levels.LAST;
        while (level >= 0 && fullKbps[level] > budgetKbps) {
            level--;
        }
        return level;
    }

    /** A fit takes from a shaken channel last, so that surfers move many viewers once and none often. */
    private double weightOf(ChannelSurvey channel) {
        int number = channel.ladder.number();
        return WEIGHTS[
                Math.min(WEIGHTS.length - 1, timesShaken.applyAsInt(number) + (visited.contains(number) ? 2 : 0))];
    }

    private boolean fit(
            ChannelSurvey[] channels, long budgetKbps, int fullLevel, Fit fit, ObjIntConsumer<ChannelSurvey> carry) {
        Menu[] menus = new Menu[channels.length];
        MenuPosition[] positions = new MenuPosition[channels.length];
        for (int c = 0; c < channels.length; c++) {
            menus[c] = channels[c].menu;
            positions[c] = channels[c].position;
        }
        Knapsack knapsack = Knapsack.of(menus);
        int[] items = fit == Fit.AFRESH
                ? knapsack.solve(budgetKbps, budgetKbps / 100, MAX_SEARCH_STEPS)
                : knapsack.weighted(c -> weightOf(channels[c]))
                        .refill(positions, budgetKbps, fullLevel, fit != Fit.BEFORE_RESUMING);

        record Waste(ChannelSurvey channel, int tiers, int kbps) {}
        List<Waste> wastes = new ArrayList<>();
        long roomKbps = budgetKbps;
        boolean served = true;
        for (int c = 0; c < channels.length; c++) {
            roomKbps -= menus[c].kbps(items[c]);
            served &= items[c] == menus[c].last() && menus[c].givesAllAnOption(items[c]);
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
        outdated.add(channel);
        int index = indexOf(channel);
        if (index >= 0) {
            count(channels.get(index), -1);
            channels.get(index).replaced = true;
        }
        if (survey != null) {
            count(survey, 1);
            if (index >= 0) {
                channels.set(index, survey);
            } else {
                numbers.add(-index - 1, channel);
                channels.add(-index - 1, survey);
            }
        } else if (index >= 0) {
            numbers.removeInt(index);
            channels.remove(index);
        }
        if (claims != null) {
            claims.noteChange(channel);
        }
    }

    private void count(ChannelSurvey channel, int sign) {
        unserved += channel.served ? 0 : sign;
        channel.menu.addFullKbps(fullKbps, sign);
        for (int rest = summedLevels; rest != 0; rest &= rest - 1) {
            int level = Integer.numberOfTrailingZeros(rest);
            keptKbps[level] += (long) sign * channel.keptKbps(level);
        }
    }

    /** As {@link Arrays#binarySearch} gives it. */
    int indexOf(int channel) {
        return Arrays.binarySearch(numbers.elements(), 0, numbers.size(), channel);
    }
}
