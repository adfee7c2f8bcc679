package tv.tiercast.core.plan.solve;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;

/**
 * What has been worked out under one lineup and holds at every site: the preference of each kind of viewer, and the menus
 * of channels with few viewers, which most are. A new entry replaces any other with the same hash.
 *
 * <p>Threads share the tables without locks. Entries are immutable, so at worst a thread works one out again.
 */
public final class MenuCache {
    /** Larger audiences seldom recur. */
    private static final int MAX_VIEWERS = 2;

    private static final int SIZE = 1 << 14;

    /** The cost of the lineup's dearest tier. */
    public final int topKbps;

    private final Lineup lineup;
    private final @Nullable Preference[] preferences = new Preference[SIZE];
    private final @Nullable Menu[] menus = new Menu[SIZE];

    private MenuCache(Lineup lineup) {
        this.lineup = lineup;
        this.topKbps =
                lineup.ladders().stream().mapToInt(Ladder::dearestKbps).max().orElse(0);
    }

    public static MenuCache of(Lineup lineup) {
        return lineup.cache(MenuCache.class, MenuCache::new);
    }

    /** {@code device} is the lineup's index. A viewer whose device is -1 has no options. */
    public Preference preference(Ladder ladder, int device, int ceilingKbps, int lossPpm, int rank) {
        return preference(ladder, device, ceilingKbps, 0, lossPpm, rank);
    }

    /**
     * The same for a viewer that may stay above its ceiling, up to {@code resortKbps}, rather than have anyone parked. That can
     * only help where devices have different lowest tiers.
     */
    public Preference preference(Ladder ladder, int device, int ceilingKbps, int resortKbps, int lossPpm, int rank) {
        int options = device < 0 ? 0 : ladder.options(device, ceilingKbps);
        int resorts = resortKbps > ceilingKbps && !ladder.hasCommonLowestTier()
                ? ladder.playable(device) & ladder.upTo(resortKbps) & ~options
                : 0;
        long key = Preference.key(ladder, device, options, resorts, lossPpm, rank);
        int index = (int) HashCommon.mix(key) & (SIZE - 1);
        Preference preference = preferences[index];
        if (preference == null || preference.key != key) {
            preference = Preference.of(ladder, device, options, resorts, lossPpm, rank, lineup.minScore(rank));
            preferences[index] = preference;
        }
        return preference;
    }

    public Menu menu(Ladder ladder, Census census, MenuSearch search) {
        if (census.size() > MAX_VIEWERS) {
            return search.menuOf(ladder, census, lineup.maxGroups());
        }
        int index = census.hash() & (SIZE - 1);
        Menu menu = menus[index];
        if (menu == null || !menu.isOf(census)) {
            menu = search.menuOf(ladder, census, lineup.maxGroups());
            menus[index] = menu;
        }
        return menu;
    }
}
