package tv.tiercast.core.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.DoubleConsumer;

/** Gives uplink to channels and takes it from them, in the order of the levels. */
final class Rationing {
    /** A live site does not search longer than this for better than the greedy plan: about 0.1 ms. */
    static final long MAX_SEARCH_STEPS = 4000;

    /** Each round improves the plan, and few records need any; this only bounds the time. */
    private static final int MAX_AMENDING_ROUNDS = 32;

    private final Worksheet sheet;
    private final Survey survey;
    private final long budgetKbps;
    private int firstRaisedLevel = Levels.COUNT;

    Rationing(Worksheet sheet, long budgetKbps) {
        this.sheet = sheet;
        this.survey = sheet.survey;
        this.budgetKbps = budgetKbps;
    }

    /** The first level that was raised, or {@link Levels#COUNT}. */
    int firstRaisedLevel() {
        return firstRaisedLevel;
    }

    /**
     * Offers one level what is free under {@code capKbps} or spent on later levels, less what earlier levels still need.
     * The load may end above the budget, for {@link #fit} to take from the later levels.
     *
     * @param reserveKbps left unspent, unless the level can be served in full
     */
    void offer(int level, long capKbps, long reserveKbps) {
        long roomKbps = capKbps - survey.claimKbps(level) - (survey.needKbps(level) > capKbps ? reserveKbps : 0);
        survey.setPrice(level, 0);
        raise(level, survey.standings(), roomKbps, 0, price -> survey.setPrice(level, price));
    }

    /**
     * Like {@link #offer}, for channels in which someone was just seated. While the level is short, they get only what
     * is worth the going price: more would soon be taken back for another.
     */
    void offerTo(List<Standing> channels, int level, long capKbps) {
        double price = survey.needKbps(level) > capKbps ? survey.price(level) : 0;
        raise(level, channels, capKbps - survey.claimKbps(level), price, denied -> {});
    }

    /**
     * Keeps the {@code priority} promise for the record as a whole. Each step before this one keeps it for itself, but a
     * later step can leave room for someone whom an earlier one lowered.
     */
    void makeAmends() {
        boolean raised = true;
        for (int round = 0; raised && round < MAX_AMENDING_ROUNDS; round++) {
            raised = false;
            List<List<Standing>> lowered = sheet.loweredByLevel(budgetKbps);
            for (int level = 0; level < Levels.COUNT && !raised; level++) {
                raised = raise(level, lowered.get(level), budgetKbps - survey.keptKbps(level), 0, denied -> {});
            }
            // Only once amends have had their chance to reopen those groups.
            raised = raised || sheet.freeClosedPins();
            fit(false);
        }
    }

    private boolean raise(int level, Iterable<Standing> channels, long roomKbps, double price, DoubleConsumer denied) {
        List<Standing> wanting = new ArrayList<>();
        for (Standing standing : channels) {
            if (standing.shortLevel() <= level) {
                wanting.add(standing);
            }
        }
        if (wanting.isEmpty()) {
            return false;
        }
        Menu[] menus = new Menu[wanting.size()];
        int[] limits = new int[menus.length];
        int[] items = new int[menus.length];
        for (int c = 0; c < menus.length; c++) {
            menus[c] = wanting.get(c).menu;
            items[c] = wanting.get(c).kept(level);
            limits[c] = menus[c].bestBuy(items[c], level, price);
        }
        Knapsack knapsack = new Knapsack(menus, limits);
        knapsack.climb(level, items, Math.max(0, roomKbps));
        denied.accept(knapsack.price());
        boolean raised = false;
        for (int c = 0; c < menus.length; c++) {
            if (wanting.get(c).isBeatenBy(items[c], level)) {
                firstRaisedLevel = Math.min(firstRaisedLevel, level);
                sheet.carry(wanting.get(c), items[c]);
                raised = true;
            }
        }
        return raised;
    }

    /**
     * Brings the load within the budget: the best plan in which no channel gets more than it has.
     *
     * @param thorough whether to make sure of coming within 1% of the budget of the best such plan
     */
    void fit(boolean thorough) {
        if (sheet.draft.loadKbps() <= budgetKbps) {
            return;
        }
        Standing[] standings = survey.standings().toArray(new Standing[0]);
        Menu[] menus = new Menu[standings.length];
        int[] limits = new int[menus.length];
        for (int c = 0; c < menus.length; c++) {
            menus[c] = standings[c].menu;
            limits[c] = standings[c].kept(Levels.LAST);
        }
        Knapsack knapsack = new Knapsack(menus, limits);
        int[] items =
                thorough ? knapsack.solve(budgetKbps, budgetKbps / 100, MAX_SEARCH_STEPS) : knapsack.fill(budgetKbps);

        long roomKbps = budgetKbps;
        List<Standing> wasteful = new ArrayList<>();
        for (int c = 0; c < menus.length; c++) {
            roomKbps -= menus[c].kbps(items[c]);
            if (items[c] != limits[c] || standings[c].isBeatenBy(items[c], Levels.LAST)) {
                sheet.carry(standings[c], items[c]);
            } else if (menus[c].tiers(items[c]) != standings[c].openTiers) {
                wasteful.add(standings[c]);
            }
        }
        spareMoves(wasteful, roomKbps);
    }

    /** These channels lose nothing by carrying less; as many as the room allows are left alone. */
    private void spareMoves(List<Standing> wasteful, long roomKbps) {
        wasteful.sort(Comparator.comparingInt(Standing::wasteKbps));
        long left = roomKbps;
        for (Standing standing : wasteful) {
            if (standing.wasteKbps() <= left) {
                left -= standing.wasteKbps();
            } else {
                sheet.carry(standing, standing.kept(Levels.LAST));
            }
        }
    }
}
