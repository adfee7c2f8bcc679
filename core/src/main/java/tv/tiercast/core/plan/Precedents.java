package tv.tiercast.core.plan;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;

/**
 * What has been worked out under one lineup and holds at every site: the demand of each kind of viewer, and the menus of
 * channels with few viewers, which most are. A new entry replaces any other with the same hash.
 *
 * <p>Threads share the tables without locks. Entries are immutable, so at worst a thread works one out again.
 */
final class Precedents {
    /** Larger audiences seldom recur. */
    private static final int MAX_VIEWERS = 2;

    private static final int SIZE = 1 << 14;

    private record Known(Census census, Menu menu) {}

    final Lineup lineup;

    private final @Nullable Demand[] demands = new Demand[SIZE];
    private final @Nullable Known[] menus = new Known[SIZE];

    private Precedents(Lineup lineup) {
        this.lineup = lineup;
    }

    static Precedents of(Lineup lineup) {
        return lineup.cache(Precedents.class, Precedents::new);
    }

    /** {@code key} is the seat's {@link Demand#key}. */
    Demand demand(long key, Ladder ladder, Seat seat) {
        int index = (int) HashCommon.mix(key) & (SIZE - 1);
        Demand demand = demands[index];
        if (demand == null || demand.key != key) {
            demand = new Demand(ladder, lineup, seat);
            demands[index] = demand;
        }
        return demand;
    }

    Menu menu(Roster roster, MenuSearch search) {
        if (roster.seats.size() > MAX_VIEWERS) {
            return search.menuOf(roster);
        }
        int index = roster.census.hash() & (SIZE - 1);
        Known known = menus[index];
        if (known == null || !known.census.matches(roster.census)) {
            known = new Known(new Census(roster.census), search.menuOf(roster));
            menus[index] = known;
        }
        return known.menu;
    }
}
