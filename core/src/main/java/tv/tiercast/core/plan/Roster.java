package tv.tiercast.core.plan;

import java.util.List;
import tv.tiercast.core.lineup.Ladder;

/** A channel's viewers, sorted into kinds with one demand each, so that a crowd costs no more than one of each kind. */
final class Roster {
    final Ladder ladder;
    final List<Seat> seats;
    final Census census;
    final int maxGroups;

    private final Precedents precedents;
    private int unpinned;
    private int barred;

    Roster(Precedents precedents, Ladder ladder, List<Seat> seats) {
        this.precedents = precedents;
        this.ladder = ladder;
        this.seats = seats;
        this.census = new Census(Math.min(seats.size(), 16));
        this.maxGroups = precedents.lineup.maxGroups();
        for (int i = 0; i < seats.size(); i++) {
            classify(seats.get(i));
        }
        shareWithUnmeasured();
    }

    void add(Seat seat) {
        seats.add(seat);
        classify(seat);
        shareWithUnmeasured();
    }

    void remove(long viewer) {
        int index = seats.size() - 1;
        while (seats.get(index).viewer != viewer) {
            index--;
        }
        census.remove(seats.remove(index).demand());
    }

    Menu menu(MenuSearch search) {
        return (unpinned | barred) == 0 ? precedents.menu(this, search) : search.menuOf(this);
    }

    /** The tiers that unmeasured viewers hold. */
    int pinned() {
        return census.pinned() & ~unpinned;
    }

    /** 0 for {@link Demand#PARKED}. */
    int kbps(int tier) {
        return tier == Demand.PARKED ? 0 : ladder.kbps(tier);
    }

    /** The last level with a seat that is now worse off than on the tier that it holds, or -1. */
    int lastLoweredLevel() {
        int last = -1;
        for (int i = 0; i < seats.size(); i++) {
            Seat seat = seats.get(i);
            if (Levels.shortfall(seat.rank) > last && isLowered(seat)) {
                last = Levels.shortfall(seat.rank);
            }
        }
        return last;
    }

    void unpin(int tiers) {
        unpinned |= tiers;
        seats.forEach(seat -> seat.unpinned |= (seat.demand().pinned & tiers) != 0);
    }

    /** The tiers that are left off its menus. */
    int barred() {
        return barred;
    }

    void bar(int tiers) {
        barred |= tiers;
    }

    /** The tiers that lowered seats hold. */
    int tiersOfLowered() {
        int tiers = 0;
        for (int i = 0; i < seats.size(); i++) {
            tiers |= isLowered(seats.get(i)) ? ladder.bitOf(seats.get(i).heldKbps) : 0;
        }
        return tiers;
    }

    int costKbps(int tiers) {
        int kbps = 0;
        for (int rest = tiers; rest != 0; rest &= rest - 1) {
            kbps += ladder.kbps(Integer.numberOfTrailingZeros(rest));
        }
        return kbps;
    }

    private boolean isLowered(Seat seat) {
        return seat.kbps != seat.heldKbps
                && seat.demand().penalty(ladder.tierOf(seat.kbps))
                        > seat.demand().penalty(seat.heldTier());
    }

    private void classify(Seat seat) {
        long key = Demand.key(ladder, seat);
        int kind = census.find(key);
        seat.classify(ladder, kind < census.kinds() ? census.demand(kind) : precedents.demand(key, ladder, seat));
        census.add(kind, seat.demand());
    }

    /**
     * Unmeasured viewers may hold every group that the channel can have. They cannot be moved for another's weak link,
     * and nobody is parked for one, so such a viewer makes do with the lowest of those groups. But nobody is
     * raised above its link for that: the unmeasured then come down instead.
     */
    private void shareWithUnmeasured() {
        int pinned = pinned();
        if (Integer.bitCount(pinned) >= maxGroups
                && !census.allAcceptOneOf(pinned)
                && seats.stream().noneMatch(seat -> wouldRise(seat, pinned))) {
            for (Seat seat : seats) {
                Demand tolerant = seat.demand().toleratingOneOf(pinned);
                census.remove(seat.demand());
                census.add(census.find(tolerant.key), tolerant);
                seat.classify(ladder, tolerant);
            }
        }
    }

    private boolean wouldRise(Seat seat, int pinned) {
        return seat.heldKbps != Seat.ARRIVING
                && (seat.demand().options() & pinned) == 0
                && seat.heldKbps < kbps(seat.demand().toleratingOneOf(pinned).bestOf(pinned, Demand.PARKED));
    }
}
