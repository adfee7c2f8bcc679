package tv.tiercast.core.plan;

import java.util.Objects;

/**
 * The best set of tiers that a channel can afford, when it is lowered or made amends to, may open a group only to raise
 * someone. While an earlier level is short anywhere, that uplink is not theirs to have.
 */
final class EarlyRises {
    private EarlyRises() {}

    /** Closes such groups for this record, where their members can stay put for less. Returns whether it freed any uplink. */
    static boolean takeBack(Worksheet sheet) {
        int shortLevel = sheet.survey.shortLevel();
        long loadKbps = sheet.draft.loadKbps();
        if (shortLevel < Levels.LAST) {
            sheet.rosters().forEach(roster -> takeBack(sheet, roster, shortLevel));
        }
        return sheet.draft.loadKbps() < loadKbps;
    }

    private static void takeBack(Worksheet sheet, Roster roster, int shortLevel) {
        int risenTo = 0;
        int needed = 0;
        for (int i = 0; i < roster.seats.size(); i++) {
            Seat seat = roster.seats.get(i);
            int tier = roster.ladder.bitOf(seat.kbps);
            if (seat.kbps > seat.heldKbps
                    && Levels.shortfall(seat.rank) > shortLevel
                    && seat.demand().accepts(seat.heldTier())) {
                risenTo |= tier;
            } else {
                needed |= tier;
            }
        }
        for (int rest = risenTo & ~needed & ~roster.barred(); rest != 0; rest &= rest - 1) {
            close(sheet, roster, Integer.lowestOneBit(rest));
        }
    }

    private static void close(Worksheet sheet, Roster roster, int tier) {
        Standing standing = Objects.requireNonNull(sheet.survey.get(roster.ladder.number()));
        int tiers = standing.openTiers & ~tier;
        for (Seat seat : roster.seats) {
            tiers |= roster.ladder.bitOf(seat.kbps) == tier ? roster.ladder.bitOf(seat.heldKbps) : 0;
        }
        if (Integer.bitCount(tiers) <= roster.maxGroups && roster.costKbps(tiers) < standing.openKbps) {
            sheet.carryInstead(roster, tiers, tier);
        }
    }
}
