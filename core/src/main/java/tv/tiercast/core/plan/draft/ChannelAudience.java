package tv.tiercast.core.plan.draft;

import java.util.Arrays;
import java.util.List;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.solve.Census;
import tv.tiercast.core.plan.solve.Preference;

/** One channel's seats in a draft, with the census of their preferences. */
public final class ChannelAudience {
    public final Ladder ladder;
    public final Census census;
    private final Draft draft;
    private Seat[] seats;
    private int size;
    private int moves;
    private boolean anyBelowGoal;
    private boolean anyGoalUnknown;

    /** Whoever has a picture on a tier that is no longer an option, nor a last resort, is given an option. */
    public ChannelAudience(Draft draft, Ladder ladder) {
        this.draft = draft;
        this.ladder = ladder;
        ChannelCohorts cohorts = draft.cohortsOf(ladder);
        List<Seat> singles = draft.singlesOf(ladder);
        this.seats = new Seat[cohorts.size() + singles.size() + 1];
        this.census = new Census(seats.length + 2);
        for (int i = 0; i < cohorts.size(); i++) {
            if (cohorts.get(i).viewers > 0) {
                add(cohorts.get(i));
            }
        }
        for (int i = 0; i < singles.size(); i++) {
            if (singles.get(i).edited) {
                add(singles.get(i));
            }
        }
    }

    /** How many seats it has. */
    public int size() {
        return size;
    }

    /** Cohorts come first, and then single viewers. */
    public Seat seat(int index) {
        return seats[index];
    }

    public void add(Seat seat) {
        draft.classify(seat, ladder);
        if (!seat.isAtGoal(ladder)) {
            anyBelowGoal = true;
            int tier = tierOf(seat);
            if (seat.kbps != 0 && (tier < 0 || (seat.wish().usable() >> tier & 1) == 0)) {
                draft.seatCheaply(seat, ladder);
            }
        }
        anyGoalUnknown |= !seat.knowsGoal();
        append(seat);
    }

    /** Takes a viewer out, just before the draft {@link Draft#replace replaces} its seat. */
    public void remove(Seat present) {
        Seat listed = present.edited ? present : draft.standInAt(present.slot);
        census.add(listed.preference(), -1);
        if (listed.viewers == 1) {
            int index = --size;
            while (!seats[index].equals(listed)) {
                index--;
            }
            System.arraycopy(seats, index + 1, seats, index, size - index);
        }
    }

    /** Parts a viewer from its cohort, so that it can be moved alone. */
    public void singleOut(long viewer) {
        Seat seat = draft.seatOf(viewer);
        if (!seat.edited) {
            remove(seat);
            draft.replace(seat, seat);
            append(seat);
        }
    }

    /** How many moves {@link #arrange} has made. */
    public int moves() {
        return moves;
    }

    /** Whether everyone came at its goal, and nobody has been moved since. */
    public boolean isAtRest() {
        return !anyBelowGoal && moves == 0;
    }

    /** Whether it is at rest, and nobody's goal may be higher than its measurement shows. */
    public boolean isContent() {
        return isAtRest() && !anyGoalUnknown;
    }

    /** -1 on the slate. */
    public int tierOf(Seat seat) {
        return seat.tier(ladder);
    }

    /** Moves a seat up from its lowest tier into one of these, for others' sake. */
    public void ride(Seat seat, int tiers) {
        Preference before = seat.preference();
        draft.move(seat, ladder.kbps(seat.ridingPreference().bestOf(tiers, seat.heldTier())));
        seat.cause = Seat.Cause.GROUPS;
        recount(seat, before, draft.classify(seat, ladder));
    }

    /** Puts a seat back on the tier that it holds, without whatever it has been granted. */
    public void takeBack(Seat seat) {
        Preference before = seat.preference();
        draft.move(seat, seat.heldKbps);
        seat.entitledKbps = seat.heldKbps;
        seat.cause = Seat.Cause.OWN;
        moves++;
        recount(seat, before, draft.classify(seat, ladder));
    }

    /** Moves down to this tier all who are above it, and need no more for their goal. */
    public void endRides(int tier) {
        for (int i = 0; i < size; i++) {
            Seat seat = seats[i];
            if (tierOf(seat) > tier && seat.isSurelyAtGoalOn(tier)) {
                draft.move(seat, ladder.kbps(tier));
                seat.cause = seat.cause == Seat.Cause.GRANT ? seat.cause : Seat.Cause.GROUPS;
                moves++;
            }
        }
    }

    /** Gives a seat the right to a tier, and puts it there or in an open group that is as good. */
    public void grant(Seat seat, int tier) {
        Preference before = seat.preference();
        draft.grant(seat, ladder, tier);
        recount(seat, before, seat.preference());
    }

    /**
     * Moves everyone who has a picture to its best of these tiers, or to the slate if none is an option.
     *
     * @param ampleTiers those that the channel would carry if the budget did not bind
     * @return whether that parked anyone, which changes the census
     */
    public boolean arrange(int tiers, int ampleTiers) {
        ChannelEdits edits = null;
        boolean parked = false;
        for (int i = 0; i < size; i++) {
            Seat seat = seats[i];
            Preference preference = seat.preference();
            if (seat.kbps == seat.heldKbps && preference.staysOn(seat.heldTier(), tiers)) {
                continue;
            }
            int tier = seat.bestOf(tiers);
            int kbps = tier == Preference.PARKED ? 0 : ladder.kbps(tier);
            if (kbps != seat.kbps && (kbps == seat.heldKbps || !isAsGood(seat, tiers, tier))) {
                edits = edits == null ? draft.editsOf(seat.channel) : edits;
                draft.move(edits, seat, kbps);
                moves++;
                if (tiers != ampleTiers && preference.penalty(tier) > preference.penalty(seat.bestOf(ampleTiers))) {
                    seat.cause = Seat.Cause.BUDGET;
                } else if (seat.cause != Seat.Cause.GRANT) {
                    seat.cause = Seat.Cause.GROUPS;
                }
                if (kbps == 0) {
                    recount(seat, preference, draft.classify(seat, ladder));
                    parked = true;
                }
            }
        }
        return parked;
    }

    /** Whether the seat's place in the draft is among these tiers, and as good as that one. */
    private boolean isAsGood(Seat seat, int tiers, int tier) {
        int present = tierOf(seat);
        return present >= 0
                && (tiers >> present & 1) != 0
                && seat.preference().accepts(present)
                && seat.preference().penalty(present) == seat.preference().penalty(tier);
    }

    private void recount(Seat seat, Preference before, Preference after) {
        census.add(before, -seat.viewers);
        census.add(after, seat.viewers);
    }

    private void append(Seat seat) {
        if (size == seats.length) {
            seats = Arrays.copyOf(seats, size + 4);
        }
        seats[size++] = seat;
        census.add(seat.preference(), seat.viewers);
    }
}
