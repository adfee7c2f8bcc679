package tv.tiercast.controller.site;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * Takes back the admissions that a fallback overtook, where carrying their channels could now lower a higher priority. They
 * were judged under the budget before the cut. No viewer has heard of them, and the agent repeats their requests behind its
 * question.
 */
final class Withdrawals {
    private static final long UNKNOWN = -1;

    private final Ledger ledger;
    private final Ledger table;
    private final Lineup lineup;
    private final long[] floorKbpsByRank = new long[Priorities.COUNT];
    private long unspentKbps;

    private Withdrawals(Ledger ledger, Ledger table, Lineup lineup, long budgetKbps) {
        this.ledger = ledger;
        this.table = table;
        this.lineup = lineup;
        this.unspentKbps = budgetKbps;
        Arrays.fill(floorKbpsByRank, UNKNOWN);
    }

    /** The changes that put such viewers of the ledger back where the delivered table has them. */
    static List<Change> of(Ledger ledger, Ledger table, long tableVersion, Lineup lineup, long budgetKbps) {
        List<Integer> arrivals = new ArrayList<>(0);
        for (int slot = 0; slot < ledger.size(); slot++) {
            if (ledger.number(slot) > tableVersion) {
                int held = table.slotOf(ledger.viewer(slot));
                if (held == Ledger.NONE || table.channel(held) != ledger.channel(slot)) {
                    arrivals.add(slot);
                }
            }
        }
        arrivals.sort(Comparator.comparingInt(ledger::rank));
        Withdrawals room = new Withdrawals(ledger, table, lineup, budgetKbps);
        List<Change> changes = new ArrayList<>(0);
        for (int slot : arrivals) {
            if (!room.ridesDeliveredGroup(slot) && !room.takeFor(slot)) {
                changes.add(room.putBack(ledger.viewer(slot)));
            }
        }
        return changes;
    }

    /** Adds them to an answer that was planned as if they had been made, and that may have moved their viewers on. */
    static void addTo(SiteRecord.Builder answer, List<Change> withdrawals) {
        if (withdrawals.isEmpty()) {
            return;
        }
        Long2ObjectMap<Change> unmoved = new Long2ObjectLinkedOpenHashMap<>();
        for (Change back : withdrawals) {
            unmoved.put(back.getViewer(), back);
            answer.addWithdrawn(back.getViewer());
        }
        for (int i = 0; i < answer.getChangesCount(); i++) {
            Change back = unmoved.remove(answer.getChanges(i).getViewer());
            if (back != null) {
                answer.getChangesBuilder(i)
                        .setRequestKey(back.getRequestKey())
                        .setPriority(back.getPriority())
                        .setTicket(back.getTicket())
                        .setDevice(back.getDevice());
            }
        }
        answer.addAllChanges(unmoved.values());
    }

    private boolean ridesDeliveredGroup(int slot) {
        Ladder ladder = lineup.ladder(ledger.channel(slot));
        Groups groups = table.groups();
        for (int group = groups.first(ledger.channel(slot)); group != Ledger.NONE; group = groups.next(group)) {
            if (ladder != null
                    && (ladder.bitOf(groups.kbps(group)) & playable(ladder, ledger, slot)) != 0
                    && groups.kbps(group) <= ledger.kbps(slot)) {
                return true;
            }
        }
        return false;
    }

    /** Takes room for the viewer's lowest tier, if its own and lower priorities can give that up. The parked come first. */
    private boolean takeFor(int slot) {
        int lowestKbps = lowestKbps(ledger, slot);
        boolean fits = table.parked() == 0 && floorKbps(ledger.rank(slot)) + lowestKbps <= unspentKbps;
        unspentKbps -= fits ? lowestKbps : 0;
        return fits;
    }

    /** The table's load with the higher priorities where they are, and all others on their lowest tiers. */
    private long floorKbps(int rank) {
        if (floorKbpsByRank[rank] == UNKNOWN) {
            LongSet groups = new LongOpenHashSet();
            floorKbpsByRank[rank] = 0;
            for (int slot = 0; slot < table.size(); slot++) {
                int kbps = table.rank(slot) < rank ? table.kbps(slot) : lowestKbps(table, slot);
                floorKbpsByRank[rank] += groups.add(RowRing.pair(table.channel(slot), kbps)) ? kbps : 0;
            }
        }
        return floorKbpsByRank[rank];
    }

    private int lowestKbps(Ledger of, int slot) {
        Ladder ladder = lineup.ladder(of.channel(slot));
        int playable = ladder == null ? 0 : playable(ladder, of, slot);
        return ladder == null || playable == 0 ? 0 : ladder.kbps(Integer.numberOfTrailingZeros(playable));
    }

    private int playable(Ladder ladder, Ledger of, int slot) {
        return ladder.playable(lineup.device(of.device(slot)));
    }

    private Change putBack(long viewer) {
        Change.Builder back = Change.newBuilder().setViewer(viewer).setReason(Reason.BUDGET);
        int held = table.slotOf(viewer);
        if (held == Ledger.NONE) {
            return back.setGone(true).build();
        }
        return underLineup(MendAnswer.asPlaced(back, table, held), held)
                .setRequestKey(table.requestKey(held))
                .setPriority(table.priority(held))
                .setTicket(table.ticket(held))
                .setDevice(table.device(held))
                .build();
    }

    /** The table may be of an earlier catalog, whose tier or address has gone since. */
    private Change.Builder underLineup(Change.Builder place, int held) {
        Ladder ladder = lineup.ladder(place.getChannel());
        int options = ladder == null ? 0 : ladder.options(lineup.device(table.device(held)), place.getKbps());
        if (ladder == null || options == 0 || place.getKbps() == 0) {
            return place.setKbps(0).clearAddress().clearSource();
        }
        int tier = Integer.numberOfTrailingZeros(Integer.highestOneBit(options));
        place.setKbps(ladder.kbps(tier));
        // Whoever enters a group gives it its address. If an open one's is out of date, the planner tells all its
        // members.
        Groups groups = ledger.groups();
        int group = groups.find(place.getChannel(), place.getKbps());
        return group == Ledger.NONE
                ? place.setAddress(ladder.address(tier)).setSource(ladder.source(tier))
                : place.setAddress(groups.address(group)).setSource(groups.source(group));
    }
}
