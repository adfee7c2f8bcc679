package tv.tiercast.core.plan.draft;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.site.LineLimit;

/** A line's screens where a draft has them, after every record that is still on its way. */
final class DraftedLine {
    final LineLimit limit;
    /** In the order of the limit's viewers. */
    final List<Seat> seats;

    private final Draft draft;
    /** From 1, for each viewer that is sent a copy of its own. */
    private final Long2IntOpenHashMap copyNumbers = new Long2IntOpenHashMap(0);

    DraftedLine(Draft draft, LineLimit limit) {
        this.draft = draft;
        this.limit = limit;
        this.seats = limit.getViewerList().stream().map(draft::seatOf).toList();
        for (int i = 0; i < limit.getRelayedCount(); i++) {
            copyNumbers.put(limit.getRelayed(i), i + 1);
        }
    }

    /** What a move that cannot wait may bring it to. */
    int mostKbps() {
        int kbps = Math.max(limit.getKbps(), limit.getMostKbps());
        return kbps == 0 ? LinkState.NO_CEILING : kbps;
    }

    /** Whether the draft adds to its load, and leaves that above a rate. */
    boolean growsPast(int kbps) {
        long loadKbps = loadKbps(this::groupOf);
        return loadKbps > kbps && loadKbps > loadKbps(this::formerGroupOf);
    }

    boolean raisesAnyone() {
        return seats.stream().anyMatch(Seat::isRaised);
    }

    /** Whether nobody stays in a seat's group, and no higher priority moves into it. One that all have left counts as new. */
    boolean opensGroup(Seat seat) {
        return seats.stream()
                .noneMatch(mate -> groupOf(mate) == groupOf(seat)
                        && (mate.rank < seat.rank || formerGroupOf(mate) == groupOf(mate)));
    }

    /** Those that a survey has drawn to a mate's group, and that the draft leaves alone on their channel. */
    List<Seat> loneRiders() {
        Int2IntOpenHashMap screensByChannel = new Int2IntOpenHashMap();
        seats.forEach(seat -> screensByChannel.addTo(seat.channel, 1));
        return seats.stream()
                .filter(seat -> seat.sharesGroup && !seat.asks && screensByChannel.get(seat.channel) == 1)
                .toList();
    }

    boolean hasTierBelow(Seat seat) {
        Ladder ladder = draft.lineup.ladder(seat.channel);
        return ladder != null && (ladder.playable(seat.device) & ladder.upTo(seat.kbps - 1)) != 0;
    }

    /** Those that the draft has in the group which a seat leaves. */
    List<Seat> leftBehindBy(Seat seat) {
        return seats.stream()
                .filter(mate -> groupOf(mate) == group(seat, seat.channel, seat.heldKbps))
                .toList();
    }

    /**
     * The tiers that the others leave an asker room for, and those that the line carries anyway. A mate's new group that overfills
     * the line is not among those, since that move has yet to be checked.
     */
    int tiersFor(Seat asker, Ladder ladder) {
        long roomKbps = mostKbps() - loadKbps(seat -> seat.viewer == asker.viewer ? 0 : groupOf(seat));
        int tiers = ladder.upTo(ladder.ceilingWithinKbps(roomKbps));
        for (Seat seat : seats) {
            boolean carried = groupOf(seat) == group(asker, asker.channel, seat.kbps)
                    && (roomKbps >= 0 || groupOf(seat) == formerGroupOf(seat));
            tiers |= carried ? ladder.bitOf(seat.kbps) : 0;
        }
        return tiers;
    }

    /** Tries a remedy on the index of every seat of the lowest priority, then of the next, until it has worked on any. */
    boolean tryFromLowestPriority(IntPredicate remedy) {
        boolean any = false;
        for (int rank = Priorities.COUNT - 1; rank >= 0 && !any; rank--) {
            for (int i = 0; i < seats.size(); i++) {
                any |= seats.get(i).rank == rank && remedy.test(i);
            }
        }
        return any;
    }

    /** What the seats' groups bring, each once. */
    private long loadKbps(ToLongFunction<Seat> groupOf) {
        LongSet groups = new LongOpenHashSet(seats.size());
        long loadKbps = 0;
        for (Seat seat : seats) {
            long group = groupOf.applyAsLong(seat);
            loadKbps += groups.add(group)
                    ? draft.lineup.charges().wholeKbps((char) (group >> Integer.SIZE), (int) group)
                    : 0;
        }
        return loadKbps;
    }

    private long formerGroupOf(Seat seat) {
        int slot = seat.slot != Ledger.NONE ? seat.slot : draft.ledger.slotOf(seat.viewer);
        return slot == Ledger.NONE ? 0 : group(seat, draft.ledger.channel(slot), draft.ledger.kbps(slot));
    }

    private long groupOf(Seat seat) {
        return group(seat, seat.channel, seat.kbps);
    }

    /** As the line carries it to this seat: 16 bits for the copy, 16 for the channel, and the rate. */
    private long group(Seat seat, int channel, int kbps) {
        return ((long) copyNumbers.get(seat.viewer) << Character.SIZE | channel) << Integer.SIZE | kbps;
    }
}
