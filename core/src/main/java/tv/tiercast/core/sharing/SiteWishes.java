package tv.tiercast.core.sharing;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.solve.Census;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Menu;
import tv.tiercast.core.plan.solve.MenuCache;
import tv.tiercast.core.plan.solve.MenuPosition;
import tv.tiercast.core.plan.solve.MenuSearch;
import tv.tiercast.core.plan.solve.Preference;

/**
 * What one site's own budget could give its viewers, if its link opened every tier. A link withdraws a tier as it opens a better
 * one, so all that one priority asks for must fit the site together. See journal/shared-links.md.
 */
final class SiteWishes {
    /** @param heldTier -1 if it has none of this channel's */
    record Viewer(Ladder ladder, Preference preference, int rank, int heldTier) {}

    private static final class Audience {
        final Ladder ladder;
        final Census viewers = new Census(Priorities.COUNT);

        /** Those that each rank may ask for, as bits. */
        final int[] tiersByRank = new int[Priorities.COUNT];

        int held;
        int options;

        Audience(Ladder ladder) {
            this.ladder = ladder;
        }
    }

    private record Channel(Audience audience, Menu menu, MenuPosition position) {}

    private record Step(int channel, int item, int extraKbps) {}

    private final Int2ObjectMap<Channel> byNumber = new Int2ObjectAVLTreeMap<>();
    private final List<Channel> channels;
    private final long budgetKbps;

    /** @param lineup the site's own, {@link Lineup#unshared} */
    SiteWishes(Lineup lineup, List<Viewer> viewers, long budgetKbps) {
        this.budgetKbps = budgetKbps - lineup.charges().reservedKbps();
        Int2ObjectMap<Audience> audiences = new Int2ObjectAVLTreeMap<>();
        for (Viewer viewer : viewers) {
            Audience audience =
                    audiences.computeIfAbsent(viewer.ladder.number(), unseen -> new Audience(viewer.ladder));
            audience.viewers.add(viewer.preference, 1);
            audience.held |= viewer.heldTier < 0 ? 0 : 1 << viewer.heldTier;
            audience.options |= viewer.preference.options();
        }
        MenuSearch search = new MenuSearch();
        for (Audience audience : audiences.values()) {
            Menu menu = MenuCache.of(lineup).menu(audience.ladder, audience.viewers, search);
            MenuPosition position = MenuPosition.of(menu, audience.viewers, audience.held);
            byNumber.put(audience.ladder.number(), new Channel(audience, menu, position));
        }
        channels = List.copyOf(byNumber.values());
        long spareKbps = leftKbps(channel -> channel.menu.kbps(channel.menu.last()));
        if (spareKbps >= 0) {
            serveAll(spareKbps);
        } else {
            for (int rank = 0; rank < Priorities.COUNT; rank++) {
                ration(rank, Levels.parking(rank));
                ration(rank, Levels.shortfall(rank));
            }
        }
    }

    /** The options that the site could give the viewer, as bits. None if it must stay parked. */
    int optionsOf(Viewer viewer) {
        int tiers =
                byNumber.get(viewer.ladder.number()).audience.tiersByRank[viewer.rank] & viewer.preference.options();
        int highest = Math.max(viewer.heldTier, 31 - Integer.numberOfLeadingZeros(tiers));
        return viewer.preference.options() & ((1 << (highest + 1)) - 1);
    }

    /** What is spare lets channels ride dearer groups, which the link carries for other sites anyway. */
    private void serveAll(long spareKbps) {
        long leftKbps = spareKbps;
        for (Channel channel : channels.stream()
                .sorted(Comparator.comparingInt(SiteWishes::dearestRideKbps))
                .toList()) {
            leftKbps -= dearestRideKbps(channel);
            Arrays.fill(
                    channel.audience.tiersByRank,
                    leftKbps >= 0 ? channel.audience.options : channel.menu.tiers(channel.menu.last()));
        }
    }

    /** Each of its groups rises at most to the next, or merges with it. */
    private static int dearestRideKbps(Channel channel) {
        int tiers = channel.menu.tiers(channel.menu.last());
        Ladder ladder = channel.audience.ladder;
        return Math.max(
                0,
                ladder.costKbps(31 - Integer.numberOfLeadingZeros(channel.audience.options))
                        - ladder.costKbps(Integer.numberOfTrailingZeros(tiers)));
    }

    /**
     * Spends the room that is free, or that later levels have. The cheapest steps come first, and those that earlier levels only
     * wish for do not count, so none is kept out by one that the link cannot afford.
     */
    private void ration(int rank, int level) {
        int[] items = channels.stream()
                .mapToInt(channel -> channel.position.kept(level))
                .toArray();
        List<Step> steps = new ArrayList<>();
        for (int c = 0; c < items.length; c++) {
            Menu menu = channels.get(c).menu;
            for (int item = items[c] + 1; item <= menu.last(); item++) {
                if (menu.bestWithin(items[c], level, menu.kbps(item)) == item) {
                    steps.add(new Step(c, item, menu.kbps(item) - menu.kbps(items[c])));
                }
            }
        }
        steps.sort(Comparator.comparingInt(Step::extraKbps));
        long roomKbps = Math.max(0, leftKbps(channel -> channel.position.keptKbps(level)));
        for (Step step : steps) {
            Menu menu = channels.get(step.channel).menu;
            int kbps = menu.kbps(step.item) - menu.kbps(items[step.channel]);
            if (kbps <= roomKbps) {
                roomKbps -= kbps;
                items[step.channel] = step.item;
            }
        }
        for (int c = 0; c < items.length; c++) {
            channels.get(c).audience.tiersByRank[rank] |= channels.get(c).menu.tiers(items[c]);
        }
    }

    private long leftKbps(ToIntFunction<Channel> kbps) {
        return budgetKbps - channels.stream().mapToLong(kbps::applyAsInt).sum();
    }
}
