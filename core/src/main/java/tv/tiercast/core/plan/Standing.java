package tv.tiercast.core.plan;

/** Where a channel's present groups stand on its menu. */
final class Standing {
    final int channel;
    final Menu menu;
    final int openTiers;
    final int openKbps;

    // The vector with everyone in its best open group, which is usually one of the menu's.
    private final long[] penalties;
    private final int penaltiesFrom;

    /** The cheapest item as good as the open tiers. */
    private final int asGood;

    /** Through the levels before this one, the next cheaper item is as good too. */
    private final int cheaperServesBefore;

    private final int shortLevel;

    /** {@link #asGood} is better than the open tiers. */
    private final boolean offMenu;

    Standing(Roster roster, Menu menu, int openTiers) {
        this.channel = roster.ladder.number();
        this.menu = menu;
        this.openTiers = openTiers;
        int item = menu.itemOf(openTiers);
        boolean listed = item >= 0;
        this.openKbps = listed ? menu.kbps(item) : roster.costKbps(openTiers);
        this.penalties = listed ? menu.penalties : roster.census.penaltyOf(openTiers);
        this.penaltiesFrom = listed ? item * Levels.COUNT : 0;
        if (!listed) {
            item = menu.last();
            while (item > 0 && Levels.compare(menu.penalties, (item - 1) * Levels.COUNT, penalties, 0) <= 0) {
                item--;
            }
        }
        this.asGood = item;
        this.cheaperServesBefore = listed || item == 0 ? 0 : firstDifference(item - 1);
        this.offMenu = !listed && isBeatenBy(item, Levels.LAST);
        this.shortLevel = item < menu.last() || offMenu ? firstDifference(menu.last()) : Levels.COUNT;
    }

    long penalty(int level) {
        return penalties[penaltiesFrom + level];
    }

    /** The first level at which an item differs from the open tiers. */
    int firstDifference(int item) {
        return Levels.firstDifference(menu.penalties, item * Levels.COUNT, penalties, penaltiesFrom);
    }

    /** Whether an item is better than the open tiers in the levels through this one. */
    boolean isBeatenBy(int item, int level) {
        int differing = firstDifference(item);
        return differing <= level && menu.penalty(item, differing) < penalty(differing);
    }

    /** The cheapest item that gives up nothing in the levels through this one. */
    int kept(int level) {
        return menu.stripped(level < cheaperServesBefore ? asGood - 1 : asGood, level);
    }

    int keptKbps(int level) {
        return menu.kbps(kept(level));
    }

    /** The uplink that could be saved with nobody worse off. */
    int wasteKbps() {
        return openKbps - keptKbps(Levels.LAST);
    }

    /** What it takes to serve the levels through this one as well as they can be. */
    int needKbps(int level) {
        return menu.kbps(menu.stripped(menu.last(), level));
    }

    /** False if no item that is better through this level costs at most so much more than {@link #kept}. */
    boolean couldGain(int level, long roomKbps) {
        int item = kept(level);
        return (item < menu.last() && menu.kbps(item + 1) - menu.kbps(item) <= roomKbps)
                || (item == kept(Levels.LAST) && offMenu);
    }

    /** The first level at which more uplink would help, or {@link Levels#COUNT}. */
    int shortLevel() {
        return shortLevel;
    }
}
