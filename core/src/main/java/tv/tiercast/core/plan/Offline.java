package tv.tiercast.core.plan;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Priority;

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

    private final int size;
    private final List<Roster> rosters = new ArrayList<>();
    private final Menu[] menus;

    private Offline(Lineup lineup, List<Seat> seats) {
        size = seats.size();
        Int2ObjectMap<List<Seat>> byChannel = new Int2ObjectLinkedOpenHashMap<>();
        for (Seat seat : seats) {
            byChannel
                    .computeIfAbsent(seat.channel, channel -> new ArrayList<>())
                    .add(seat);
        }
        for (List<Seat> watching : byChannel.values()) {
            Ladder ladder = lineup.ladder(watching.get(0).channel);
            if (ladder != null) {
                rosters.add(new Roster(Precedents.of(lineup), ladder, watching));
            }
        }
        MenuSearch search = new MenuSearch();
        menus = rosters.stream().map(roster -> roster.menu(search)).toArray(Menu[]::new);
    }

    public static Offline of(Lineup lineup, List<Viewer> audience) {
        List<Seat> seats = new ArrayList<>(audience.size());
        for (Viewer viewer : audience) {
            int rank = Priorities.rank(viewer.priority());
            int link = LinkState.of(viewer.ceilingKbps(), 0);
            Seat seat = new Seat(seats.size(), viewer.channel(), rank, viewer.device(), link, Seat.ARRIVING, null);
            seat.lossPpm = Math.min(viewer.lossPpm(), 1_000_000);
            seats.add(seat);
        }
        return new Offline(lineup, seats);
    }

    /** A ledger's viewers, in the order of their slots, with a packed link state for each. */
    public static Offline of(Lineup lineup, Ledger ledger, int[] links) {
        List<Seat> seats = new ArrayList<>(ledger.size());
        for (int slot = 0; slot < ledger.size(); slot++) {
            int device = lineup.device(ledger.device(slot));
            seats.add(new Seat(
                    slot, ledger.channel(slot), ledger.rank(slot), device, links[slot], ledger.kbps(slot), null));
        }
        return new Offline(lineup, seats);
    }

    /** The least uplink that puts everyone at goal, or as near as max_groups lets them be. */
    public long needKbps() {
        return Arrays.stream(menus).mapToLong(menu -> menu.kbps(menu.last())).sum();
    }

    /** The least uplink that parks nobody. */
    public long floorKbps() {
        return Arrays.stream(menus)
                .mapToLong(menu -> menu.kbps(menu.stripped(menu.last(), Levels.LAST_PARKING)))
                .sum();
    }

    /** The controllers' plan: no worse than the optimum for a budget 1% smaller. */
    public Plan plan(long budgetKbps) {
        return planOf(knapsack().solve(budgetKbps, budgetKbps / 100, MAX_SEARCH_STEPS));
    }

    /** The optimum, unless finding it takes over 20 million steps: then the greedy plan. */
    public Plan optimum(long budgetKbps) {
        return planOf(knapsack().solve(budgetKbps, 0, MAX_SEARCH_STEPS));
    }

    Knapsack knapsack() {
        return new Knapsack(menus, Arrays.stream(menus).mapToInt(Menu::last).toArray());
    }

    Plan planOf(int[] items) {
        int[] kbps = new int[size];
        long loadKbps = 0;
        for (int c = 0; c < menus.length; c++) {
            Roster roster = rosters.get(c);
            for (Seat seat : roster.seats) {
                kbps[(int) seat.viewer] = roster.kbps(seat.bestOf(menus[c].tiers(items[c])));
            }
            loadKbps += menus[c].kbps(items[c]);
        }
        return new Plan(kbps, loadKbps);
    }
}
