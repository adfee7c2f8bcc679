package tv.tiercast.core.plan;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import tv.tiercast.core.ledger.Copies;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.solve.Census;
import tv.tiercast.core.plan.solve.Knapsack;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Menu;
import tv.tiercast.core.plan.solve.MenuCache;
import tv.tiercast.core.plan.solve.MenuSearch;
import tv.tiercast.core.plan.solve.Preference;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Refusal;

/** Plans an audience from nothing, with the live planner's menus and knapsack but no admission and no damping. */
public final class Offline {
    private static final long MAX_SEARCH_STEPS = 20_000_000;

    /**
     * One viewer.
     *
     * @param device the lineup's index
     * @param ceilingKbps the highest rate that is an option for it
     */
    public record Viewer(int channel, int device, Priority priority, int ceilingKbps, int lossPpm) {}

    /** Each viewer's rate, 0 if it is parked, in the order of the audience. */
    public static final class Plan {
        private final int[] kbps;
        private final long loadKbps;

        private Plan(int[] kbps, long loadKbps) {
            this.kbps = kbps;
            this.loadKbps = loadKbps;
        }

        public int kbps(int viewer) {
            return kbps[viewer];
        }

        public long loadKbps() {
            return loadKbps;
        }
    }

    /** One viewer of a channel: its place in the audience, and the tier that it holds, or -1. */
    private record Member(int index, Preference preference, int heldTier) {}

    private record CopyOnLink(int link, long copy) {}

    private final int size;
    private final long reservedKbps;
    private final List<Map.Entry<Ladder, List<Member>>> channels;
    private final Menu[] menus;

    private Offline(Lineup lineup, List<Viewer> audience, IntUnaryOperator heldKbps) {
        MenuCache cache = MenuCache.of(lineup);
        Map<Ladder, List<Member>> byChannel = new LinkedHashMap<>();
        size = audience.size();
        reservedKbps = lineup.charges().reservedKbps();
        for (int i = 0; i < size; i++) {
            Viewer viewer = audience.get(i);
            Ladder ladder = lineup.ladder(viewer.channel());
            if (ladder != null) {
                int lossPpm = Math.min(viewer.lossPpm(), 1_000_000);
                int rank = ladder.rankOf(Priorities.rank(viewer.priority()));
                Preference preference = cache.preference(ladder, viewer.device(), viewer.ceilingKbps(), lossPpm, rank);
                byChannel
                        .computeIfAbsent(ladder, watched -> new ArrayList<>())
                        .add(new Member(i, preference, ladder.tierOf(heldKbps.applyAsInt(i))));
            }
        }
        channels = List.copyOf(byChannel.entrySet());
        menus = new Menu[channels.size()];
        MenuSearch search = new MenuSearch();
        for (int c = 0; c < menus.length; c++) {
            Census census = new Census(channels.get(c).getValue().size());
            channels.get(c).getValue().forEach(member -> census.add(member.preference, 1));
            menus[c] = cache.menu(channels.get(c).getKey(), census, search);
        }
    }

    public static Offline of(Lineup lineup, List<Viewer> audience) {
        return new Offline(lineup, audience, viewer -> 0);
    }

    /**
     * A ledger's viewers, in the order of their slots, with a packed link state for each. It is as if the refused requests had been
     * admitted. Their links are not known, and are taken to be good.
     */
    public static Offline of(Lineup lineup, Ledger ledger, int[] links, List<Refusal> refused) {
        return of(lineup, audienceOf(lineup, ledger, links, refused, new IntArrayList()));
    }

    /** The {@link #needKbps} of each link below the uplink, by its number. Where nobody behind it is short, that is its load. */
    public static long[] needsKbps(Lineup lineup, Ledger ledger, int[] links, List<Refusal> refused) {
        LinkTree tree = ledger.tree();
        IntList lastLinks = new IntArrayList();
        List<Viewer> audience = audienceOf(lineup, ledger, links, refused, lastLinks);
        ListMultimap<CopyOnLink, Viewer> behind = ArrayListMultimap.create();
        boolean[] isShort = new boolean[tree.size()];
        for (int i = 0; i < audience.size(); i++) {
            boolean wants = i >= ledger.size()
                    || ledger.isRationed(i)
                    || ledger.kbps(i) == 0
                    || ledger.channel(i) != audience.get(i).channel();
            for (int link = lastLinks.getInt(i); link != LinkTree.UPLINK; link = tree.parent(link)) {
                behind.put(
                        new CopyOnLink(link, i < ledger.size() ? ledger.copy(i) : Copies.MULTICAST), audience.get(i));
                isShort[link] |= wants;
            }
        }
        long[] kbps = new long[tree.size()];
        for (CopyOnLink each : behind.keySet()) {
            kbps[each.link] += isShort[each.link]
                    ? of(lineup, behind.get(each)).needKbps() - lineup.charges().reservedKbps()
                    : 0;
        }
        Arrays.setAll(kbps, link -> Math.max(ledger.loadKbps(link), kbps[link]));
        return kbps;
    }

    /** @param lastLinks gets each one's place in the site's tree */
    private static List<Viewer> audienceOf(
            Lineup lineup, Ledger ledger, int[] links, List<Refusal> refused, IntList lastLinks) {
        List<Viewer> audience = audienceOf(lineup, ledger, links);
        IntStream.range(0, ledger.size()).map(ledger::link).forEach(lastLinks::add);
        for (Refusal refusal : refused) {
            int device = lineup.device(refusal.getDevice());
            if (device < 0) {
                continue;
            }
            Viewer wish = new Viewer(refusal.getChannel(), device, refusal.getPriority(), LinkState.NO_CEILING, 0);
            int slot = ledger.slotOf(refusal.getViewer());
            if (slot == Ledger.NONE) {
                audience.add(wish);
                lastLinks.add(Math.max(LinkTree.UPLINK, ledger.tree().named(refusal.getLastLink())));
            } else {
                audience.set(slot, wish);
            }
        }
        return audience;
    }

    private static List<Viewer> audienceOf(Lineup lineup, Ledger ledger, int[] links) {
        List<Viewer> audience = new ArrayList<>(ledger.size());
        for (int slot = 0; slot < ledger.size(); slot++) {
            int link = links[slot];
            audience.add(new Viewer(
                    ledger.channel(slot),
                    lineup.device(ledger.device(slot)),
                    ledger.priority(slot),
                    LinkState.mostKbps(link, ledger.kbps(slot)),
                    LinkState.lossPpm(link)));
        }
        return audience;
    }

    /** The least uplink that puts everyone at goal, or as near as max_groups lets them be. */
    public long needKbps() {
        return reservedKbps
                + Arrays.stream(menus).mapToLong(menu -> menu.kbps(menu.last())).sum();
    }

    /** The least uplink that parks nobody. */
    public long floorKbps() {
        return reservedKbps
                + Arrays.stream(menus)
                        .mapToLong(menu -> menu.kbps(menu.stripped(menu.last(), Levels.LAST_PARKING)))
                        .sum();
    }

    /** The plan of a live site's refit: no worse than the optimum for a budget 1% smaller. */
    public Plan plan(long budgetKbps) {
        return planOf(knapsack().solve(budgetKbps - reservedKbps, budgetKbps / 100, MAX_SEARCH_STEPS));
    }

    /** The optimum, unless finding it takes over 20 million steps: then the greedy plan. */
    public Plan optimum(long budgetKbps) {
        return planOf(knapsack().solve(budgetKbps - reservedKbps, 0, MAX_SEARCH_STEPS));
    }

    Knapsack knapsack() {
        return Knapsack.of(menus);
    }

    Plan planOf(int[] items) {
        int[] kbps = new int[size];
        long loadKbps = reservedKbps;
        for (int c = 0; c < menus.length; c++) {
            for (Member member : channels.get(c).getValue()) {
                int tier = member.preference.bestOf(menus[c].tiers(items[c]), member.heldTier);
                kbps[member.index] =
                        tier == Preference.PARKED ? 0 : channels.get(c).getKey().kbps(tier);
            }
            loadKbps += menus[c].kbps(items[c]);
        }
        return new Plan(kbps, loadKbps);
    }
}
