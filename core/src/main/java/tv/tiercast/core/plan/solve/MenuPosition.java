package tv.tiercast.core.plan.solve;

/** Where a channel's present arrangement, which need not be an item, stands on a menu. */
public final class MenuPosition {
    public final Menu menu;

    // The arrangement's penalty vector, which is usually one of the menu's.
    private final long[] penalties;
    private final int penaltiesFrom;

    /** The cheapest item that is as good as the arrangement, or the last if that has too many groups to be matched. */
    private final int asGood;

    /** Through the levels before this one, the next cheaper item is as good too. */
    private final int cheaperServesBefore;

    /** For an arrangement with this penalty vector. */
    public MenuPosition(Menu menu, long[] vector) {
        this.menu = menu;
        this.penalties = vector;
        this.penaltiesFrom = 0;
        int item = menu.last();
        while (item > 0 && Levels.compare(menu.penalties, (item - 1) * Levels.COUNT, vector, 0) <= 0) {
            item--;
        }
        this.asGood = item;
        this.cheaperServesBefore = item == 0 ? 0 : firstDifference(item - 1);
    }

    private MenuPosition(Menu menu, int item) {
        this.menu = menu;
        this.penalties = menu.penalties;
        this.penaltiesFrom = item * Levels.COUNT;
        this.asGood = item;
        this.cheaperServesBefore = 0;
    }

    /** For everyone in its best group among these tiers. */
    public static MenuPosition of(Menu menu, Census census, int tiers) {
        int item = menu.itemOf(tiers);
        return item >= 0 ? new MenuPosition(menu, item) : new MenuPosition(menu, census.penaltyOf(tiers));
    }

    /** Whether an item has the arrangement's penalty vector. */
    public boolean matches(int item) {
        return firstDifference(item) == Levels.COUNT;
    }

    /** Whether an item is better than the arrangement in the levels through this one. */
    public boolean isBeatenBy(int item, int level) {
        int differing = firstDifference(item);
        return differing <= level && menu.penalty(item, differing) < penalties[penaltiesFrom + differing];
    }

    /** Whether the arrangement is better than an item in the levels through this one. */
    public boolean beats(int item, int level) {
        return firstDifference(item) <= level && !isBeatenBy(item, level);
    }

    /** The cheapest item that gives up nothing in the levels through this one. */
    public int kept(int level) {
        return menu.stripped(level < cheaperServesBefore ? asGood - 1 : asGood, level);
    }

    public int keptKbps(int level) {
        return menu.kbps(kept(level));
    }

    private int firstDifference(int item) {
        return Levels.firstDifference(menu.penalties, item * Levels.COUNT, penalties, penaltiesFrom);
    }
}
