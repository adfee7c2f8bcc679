package tv.tiercast.core.plan.ration;

import java.util.List;
import java.util.function.Predicate;
import tv.tiercast.core.plan.draft.ChannelAudience;
import tv.tiercast.core.plan.draft.Seat;
import tv.tiercast.core.plan.solve.Census;
import tv.tiercast.core.plan.solve.Knapsack;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Menu;
import tv.tiercast.core.plan.solve.MenuPosition;
import tv.tiercast.core.plan.solve.Preference;

/**
 * Offers uplink to some viewers of one level, and grants it where it gains most. This is the only way in which a viewer
 * comes to be entitled to more than it has. The draft may end above the budget, for the next fit to take from later levels.
 */
final class UplinkOffer {
    private final SurveyedDraft site;
    private final int level;
    private final List<ChannelSurvey> channels;
    private final Predicate<Seat> eligible;
    private final long openableKbps;
    private final Menu[] menus;
    private final MenuPosition[] positions;
    private final int[] items;

    private boolean regroup;
    private boolean anyCouldRide;

    private boolean served = true;
    private double price;

    /** {@code openableKbps} is the most that the groups which it opens may add to the load. */
    UplinkOffer(
            SurveyedDraft site, int level, List<ChannelSurvey> channels, Predicate<Seat> eligible, long openableKbps) {
        this.openableKbps = openableKbps;
        this.site = site;
        this.level = level;
        this.channels = channels;
        this.eligible = eligible;
        this.menus = new Menu[channels.size()];
        this.positions = new MenuPosition[menus.length];
        this.items = new int[menus.length];
    }

    /**
     * Chooses who gets the room.
     *
     * @param shortRoomKbps the room instead, if not all can be served
     * @param leastPrice steps that gain less per kbit/s are not taken
     * @param regroup whether viewers on the lowest tier may be moved up, to save uplink or to free one of max_groups
     */
    void choose(long roomKbps, long shortRoomKbps, double leastPrice, boolean regroup) {
        this.regroup = regroup;
        int maxGroups = site.draft.lineup.maxGroups();
        choose(
                roomKbps,
                shortRoomKbps,
                leastPrice,
                channel -> regroup && Integer.bitCount(channel.openTiers) >= maxGroups);
        if (!served && anyCouldRide && regroup) {
            // A gain is cheaper if those on the lowest tier move up with it.
            choose(roomKbps, shortRoomKbps, leastPrice, channel -> true);
        }
    }

    /**
     * Grants what was chosen, and the open groups of channels that were given nothing.
     *
     *
     * @param floorRoomKbps the most for a group below a channel's others, which cannot be taken back by lowering anyone
     * @return whether anyone was granted anything
     */
    boolean grant(long floorRoomKbps) {
        long leftKbps = openableKbps;
        boolean any = false;
        for (int c = 0; c < menus.length; c++) {
            ChannelAudience audience = site.audience(channels.get(c).ladder);
            // A cheaper item can open more, where lower priorities fall to a new group.
            while (items[c] > 0
                    && positions[c].isBeatenBy(items[c], level)
                    && openingKbps(c, menus[c].tiers(items[c])) > Math.max(0, leftKbps)) {
                items[c]--;
                served = false;
            }
            boolean chosen = positions[c].isBeatenBy(items[c], level);
            int tiers = chosen ? menus[c].tiers(items[c]) : channels.get(c).openTiers;
            int openingKbps = openingKbps(c, tiers);
            int below = tiers & (Integer.lowestOneBit(channels.get(c).openTiers) - 1);
            if ((openingKbps > 0 && openingKbps > leftKbps)
                    || ChannelSurvey.costKbps(audience.ladder, below) > floorRoomKbps
                    || (chosen && parksAnEqual(audience, tiers))) {
                served = false;
                chosen = false;
                tiers = channels.get(c).openTiers;
            } else {
                leftKbps -= openingKbps;
            }
            if (grant(audience, eligible, tiers, chosen)) {
                any = true;
                site.refresh(audience);
                ChannelSurvey granted = site.surveyOf(audience.ladder.number());
                if (chosen && (regroup || granted.crowded || granted.keptKbps(level) > menus[c].kbps(items[c]))) {
                    // The gain was worked out with others giving way, or they would be moved later anyway.
                    site.carry(granted, tiers);
                }
            }
        }
        return any;
    }

    /** Grants a rank's viewers in these channels their best open groups, and returns whether any gained. */
    static boolean grantOpenGroups(SurveyedDraft site, List<ChannelSurvey> channels, int rank) {
        boolean any = false;
        for (ChannelSurvey channel : channels) {
            ChannelAudience audience = site.audience(channel.ladder);
            if (grant(audience, seat -> seat.rank == rank && seat.kbps() > 0, channel.openTiers, false)) {
                site.refresh(audience);
                any = true;
            }
        }
        return any;
    }

    /** Whether the room was enough. */
    boolean served() {
        return served;
    }

    /** The gain per kbit/s of the first step that was denied; 0 if there was none. */
    double price() {
        return price;
    }

    private void choose(long roomKbps, long shortRoomKbps, double leastPrice, Predicate<ChannelSurvey> withRides) {
        int[] limits = new int[menus.length];
        long savedKbps = 0;
        for (int c = 0; c < menus.length; c++) {
            savedKbps += start(c, withRides.test(channels.get(c)));
            limits[c] = menus[c].bestBuy(items[c], level, leastPrice);
            while (limits[c] > items[c] && openingKbps(c, menus[c].tiers(limits[c])) > openableKbps) {
                limits[c]--;
            }
        }
        Knapsack knapsack = new Knapsack(menus, limits);
        long allKbps = Math.max(0, roomKbps) + savedKbps;
        served = knapsack.wantedKbps(level, items) <= allKbps;
        knapsack.climb(level, items, served ? allKbps : Math.max(0, shortRoomKbps) + savedKbps);
        price = knapsack.price();
    }

    /** What the groups that these tiers open would cost, less those that a grant would empty. */
    private int openingKbps(int c, int tiers) {
        ChannelSurvey channel = channels.get(c);
        int openedKbps = ChannelSurvey.costKbps(channel.ladder, tiers & ~channel.openTiers);
        int emptied = openedKbps == 0 || openableKbps == Long.MAX_VALUE ? 0 : channel.openTiers & ~tiers;
        ChannelAudience audience = emptied == 0 ? null : site.audience(channel.ladder);
        for (int i = 0; audience != null && emptied != 0 && i < audience.size(); i++) {
            Seat seat = audience.seat(i);
            emptied &= eligible.test(seat) && gains(audience, seat, tiers) ? -1 : ~channel.ladder.bitOf(seat.kbps());
        }
        return Math.max(0, openedKbps - ChannelSurvey.costKbps(channel.ladder, emptied));
    }

    private static boolean gains(ChannelAudience audience, Seat seat, int tiers) {
        Preference hope = seat.hope();
        int tier = audience.tierOf(seat);
        return !hope.staysOn(tier, tiers) && hope.penalty(hope.bestOf(tiers, seat.heldTier())) < hope.penalty(tier);
    }

    /** Starts a channel on the best item that costs no more than what it keeps now, and returns what that saves. */
    private int start(int c, boolean withRides) {
        ChannelAudience audience = site.audience(channels.get(c).ladder);
        Census census = new Census(audience.size());
        long[] vector = new long[Levels.COUNT];
        // Nobody is lowered to pay for an equal's raise. A channel that may have no more groups must share them out.
        boolean keepsEquals = Integer.bitCount(channels.get(c).openTiers) < site.draft.lineup.maxGroups();
        for (int i = 0; i < audience.size(); i++) {
            Seat seat = audience.seat(i);
            int tier = audience.tierOf(seat);
            boolean offered = eligible.test(seat);
            Preference preference = offered ? seat.hope() : withRides ? seat.ridingPreference() : seat.preference();
            anyCouldRide |= !offered && !preference.equals(seat.ridingPreference());
            if (keepsEquals && Levels.shortfall(seat.rank) == level && preference.accepts(tier)) {
                preference = preference.noWorseThan(tier);
            }
            census.add(preference, seat.viewers());
            preference.addTo(vector, tier, seat.viewers());
        }
        menus[c] = site.offer(channels.get(c), census);
        positions[c] = new MenuPosition(menus[c], vector);
        int keptKbps = channels.get(c).keptKbps(level);
        items[c] = menus[c].bestWithin(positions[c].kept(level), level, keptKbps);
        if (positions[c].isBeatenBy(items[c], level) && !parksAnEqual(audience, menus[c].tiers(items[c]))) {
            return keptKbps - menus[c].kbps(items[c]);
        }
        // It stays as it is unless it gains, so any gain is reckoned from there.
        menus[c] = menus[c].withCost(items[c], Math.max(keptKbps, menus[c].kbps(items[c])));
        return 0;
    }

    private static boolean grant(ChannelAudience audience, Predicate<Seat> eligible, int tiers, boolean regrouping) {
        boolean any = false;
        for (int i = 0; i < audience.size(); i++) {
            Seat seat = audience.seat(i);
            if (eligible.test(seat) && (gains(audience, seat, tiers) || (regrouping && keepsGainOfRide(seat, tiers)))) {
                audience.grant(seat, seat.hope().bestOf(tiers, seat.heldTier()));
                any = true;
            } else if (regrouping && rides(seat, tiers)) {
                audience.ride(seat, tiers);
                any = true;
            }
        }
        return any;
    }

    /** The offer has paid for a rider's place among these tiers. Unless that is granted, the end of its ride takes it back. */
    private static boolean keepsGainOfRide(Seat seat, int tiers) {
        Preference hope = seat.hope();
        return seat.ridesUp() && hope.penalty(hope.bestOf(tiers, seat.heldTier())) < hope.penalty(seat.heldTier());
    }

    /** Nobody is parked to resume others of its own priority. */
    private boolean parksAnEqual(ChannelAudience audience, int tiers) {
        for (int i = 0; level <= Levels.LAST_PARKING && i < audience.size(); i++) {
            Seat seat = audience.seat(i);
            if (seat.kbps() > 0
                    && Levels.parking(seat.rank) <= level
                    && (seat.hope().usable() & tiers) == 0) {
                return true;
            }
        }
        return false;
    }

    /** Whether a seat that would stay on its lowest tier has to move up, because these tiers leave that out. */
    static boolean rides(Seat seat, int tiers) {
        return seat.kbps() > 0
                && (seat.preference().usable() & tiers) == 0
                && (seat.hope().options() & tiers) != 0;
    }
}
