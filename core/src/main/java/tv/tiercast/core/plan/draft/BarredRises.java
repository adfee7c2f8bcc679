package tv.tiercast.core.plan.draft;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import tv.tiercast.core.ledger.Priorities;

/** The groups that lower ranks may not move up into, in one record. Their goals and claims stay as they are. */
public final class BarredRises {
    private final Int2ObjectMap<int[]> tiersByRank = new Int2ObjectOpenHashMap<>(0);

    private final LongSet exemptGroups = new LongOpenHashSet(0);

    private final IntSet visited;

    public BarredRises() {
        this(IntSet.of());
    }

    /** In the {@code visited} channels, only a request moves anyone up. */
    public BarredRises(IntSet visited) {
        this.visited = visited;
    }

    public IntSet visited() {
        return visited;
    }

    /** Bars a rank and all below it from these tiers of a channel, and returns whether that is news. */
    public boolean bar(int channel, int firstRank, int tiers) {
        if ((tiers & ~tiers(channel, firstRank)) == 0) {
            return false;
        }
        int[] barred = tiersByRank.computeIfAbsent(channel, first -> new int[Priorities.COUNT]);
        for (int rank = firstRank; rank < barred.length; rank++) {
            barred[rank] |= tiers;
        }
        return true;
    }

    /** Lifts the bars for the group that a seat held, and returns whether any kept the seat from an option. */
    public boolean exempt(Seat seat) {
        if ((seat.barredTiers & seat.wish().options()) == 0) {
            return false;
        }
        tiersByRank.computeIfAbsent(seat.channel, first -> new int[Priorities.COUNT]);
        return exemptGroups.add(heldGroup(seat));
    }

    public boolean isExempt(Seat seat) {
        return exemptGroups.contains(heldGroup(seat));
    }

    /** Whether anyone may be barred from anything. */
    public boolean isAny() {
        return !tiersByRank.isEmpty() || !visited.isEmpty();
    }

    /** Those whose bars or exemptions are this record's own. */
    public IntSet channels() {
        return tiersByRank.keySet();
    }

    int tiers(Seat seat) {
        int tiers = seat.request == null && visited.contains(seat.channel) ? -1 : tiers(seat.channel, seat.rank);
        return tiers == 0 || isExempt(seat) ? 0 : tiers;
    }

    private static long heldGroup(Seat seat) {
        return (long) seat.channel << Integer.SIZE | Integer.toUnsignedLong(seat.heldKbps);
    }

    private int tiers(int channel, int rank) {
        int[] barred = tiersByRank.get(channel);
        return barred == null ? 0 : barred[rank];
    }
}
