package tv.tiercast.core.plan;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import tv.tiercast.core.lineup.Ladder;

/** A draft and its survey, kept in step while one record is planned. */
final class Worksheet {
    final Draft draft;
    final Survey survey;

    private final Int2ObjectLinkedOpenHashMap<Roster> rosters;
    private final MenuSearch search = new MenuSearch();

    Worksheet(Draft draft, Survey survey, int expectedChannels) {
        this.rosters = new Int2ObjectLinkedOpenHashMap<>(expectedChannels);
        this.draft = draft;
        this.survey = survey;
    }

    /**
     * Surveys a channel whose viewers, links or ladder may have changed. Whoever is on a tier that is no longer an
     * option is given one that is.
     *
     * @return a bit for the level of each of those
     */
    int refresh(int channel) {
        Ladder ladder = draft.lineup.ladder(channel);
        if (ladder == null) {
            draft.seats(channel).forEach(seat -> draft.move(seat, 0));
            return 0;
        }
        Roster roster = draft.roster(ladder);
        int levels = 0;
        for (int i = 0; i < roster.seats.size(); i++) {
            Seat seat = roster.seats.get(i);
            if (seat.kbps != 0
                    && !seat.demand()
                            .accepts(seat.kbps == seat.heldKbps ? seat.heldTier() : ladder.tierOf(seat.kbps))) {
                seatSomewhere(seat, ladder);
                levels |= 1 << Levels.shortfall(seat.rank);
            }
        }
        resurvey(roster);
        return levels;
    }

    /** After the roster has changed. */
    void resurvey(Roster roster) {
        int channel = roster.ladder.number();
        if (roster.seats.isEmpty()) {
            rosters.remove(channel);
            survey.put(channel, null);
        } else {
            rosters.put(channel, roster);
            surveyAnew(roster);
        }
    }

    /** Gives a classified seat a picture for the least uplink: its best open group, or else its lowest option. */
    void seatSomewhere(Seat seat, Ladder ladder) {
        int open = draft.openTiers(ladder) & seat.demand().options();
        int tier = seat.demand()
                .bestOf(open != 0 ? open : Integer.lowestOneBit(seat.demand().options()), Demand.PARKED);
        draft.move(seat, tier == Demand.PARKED ? 0 : ladder.kbps(tier));
    }

    /** Has a channel carry an item of its menu. */
    void carry(Standing standing, int item) {
        arrange(roster(standing.channel), standing, standing.menu.tiers(item));
    }

    /** Has a channel carry these tiers, and takes another off its menu for the rest of the record. */
    void carryInstead(Roster roster, int tiers, int barredTier) {
        draft.arrange(roster, tiers);
        roster.bar(barredTier);
        surveyAnew(roster);
    }

    /** In the channels looked into, keeps within max_groups and moves everyone to its best open group. */
    void tidy() {
        for (Roster roster : rosters.values()) {
            Standing standing = Objects.requireNonNull(survey.get(roster.ladder.number()));
            boolean crowded = Integer.bitCount(standing.openTiers) > roster.maxGroups;
            arrange(roster, standing, crowded ? standing.menu.tiers(standing.kept(Levels.LAST)) : standing.openTiers);
        }
    }

    /**
     * Someone may have been lowered to keep within max_groups, around an unmeasured viewer's group that the budget
     * has closed since. Such a channel is surveyed again without that group, so that amends can be made.
     *
     * @return whether there was one
     */
    boolean freeClosedPins() {
        boolean freed = false;
        for (Roster roster : rosters.values()) {
            int pinned = roster.pinned();
            if (pinned != 0) {
                Standing standing = Objects.requireNonNull(survey.get(roster.ladder.number()));
                int closed = pinned & ~standing.openTiers;
                if (closed != 0) {
                    roster.unpin(closed);
                    surveyAnew(roster);
                    freed = true;
                }
            }
        }
        return freed;
    }

    /** Gives those whom the draft lowers their own groups back, in the channels where that fits. */
    void reopenForLowered(long budgetKbps) {
        for (Roster roster : rosters.values()) {
            Standing standing = Objects.requireNonNull(survey.get(roster.ladder.number()));
            int reopened = roster.tiersOfLowered() & ~standing.openTiers;
            if (reopened != 0
                    && Integer.bitCount(standing.openTiers | reopened) <= roster.maxGroups
                    && draft.loadKbps() + roster.costKbps(reopened) <= budgetKbps) {
                arrange(roster, standing, standing.openTiers | reopened);
            }
        }
    }

    /** The channels that were looked into for this record. */
    Collection<Roster> rosters() {
        return rosters.values();
    }

    /** For each level, the channels in which a viewer of that level or a later one is worse off than before the record, and which the budget might have room to help at that level. */
    List<List<Standing>> loweredByLevel(long budgetKbps) {
        List<List<Standing>> lowered = new ArrayList<>(Levels.COUNT);
        for (int level = 0; level < Levels.COUNT; level++) {
            lowered.add(new ArrayList<>());
        }
        for (Roster roster : rosters.values()) {
            Standing standing = Objects.requireNonNull(survey.get(roster.ladder.number()));
            int helpable = 0;
            for (int level = standing.shortLevel(); level < Levels.COUNT; level++) {
                helpable |= standing.couldGain(level, budgetKbps - survey.keptKbps(level)) ? 1 << level : 0;
            }
            for (int level = helpable == 0 ? -1 : roster.lastLoweredLevel(); level >= 0; level--) {
                if ((helpable >> level & 1) != 0) {
                    lowered.get(level).add(standing);
                }
            }
        }
        return lowered;
    }

    Roster roster(int channel) {
        Roster roster = rosters.get(channel);
        if (roster == null) {
            roster = draft.roster(Objects.requireNonNull(draft.lineup.ladder(channel)));
            rosters.put(channel, roster);
        }
        return roster;
    }

    private void surveyAnew(Roster roster) {
        survey.put(roster.ladder.number(), new Standing(roster, roster.menu(search), draft.openTiers(roster.ladder)));
    }

    private void arrange(Roster roster, Standing standing, int tiers) {
        int open = draft.arrange(roster, tiers);
        if (open != standing.openTiers) {
            survey.put(standing.channel, new Standing(roster, standing.menu, open));
        }
    }
}
