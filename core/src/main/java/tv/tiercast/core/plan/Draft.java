package tv.tiercast.core.plan;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.site.SiteRequest;

/** A site as it will be after the record being planned: the ledger, untouched, under a layer of edited seats. */
final class Draft {
    final Ledger ledger;
    final Lineup lineup;
    final List<Refusal> refusals = new ArrayList<>();

    private final @Nullable Measurements measurements;
    private final Precedents precedents;
    private final long nowMs;
    private final int[] deviceByLedgerIndex;
    private final Long2ObjectLinkedOpenHashMap<Seat> edited;
    private final Int2ObjectLinkedOpenHashMap<Tally> tallies;
    private boolean prefetched;
    private long loadKbps;
    private int size;

    /** {@code measurements} is null unless they are fresh. A {@code sweeping} draft will move most viewers. */
    Draft(Ledger ledger, Lineup lineup, @Nullable Measurements measurements, long nowMs, boolean sweeping) {
        this.edited = new Long2ObjectLinkedOpenHashMap<>(sweeping ? ledger.size() : 2);
        this.tallies =
                new Int2ObjectLinkedOpenHashMap<>(sweeping ? ledger.groups().carried() : 2);
        this.ledger = ledger;
        this.lineup = lineup;
        this.measurements = measurements;
        this.precedents = Precedents.of(lineup);
        this.nowMs = nowMs;
        this.loadKbps = ledger.loadKbps();
        this.size = ledger.size();
        this.deviceByLedgerIndex = new int[ledger.deviceCount()];
        for (int i = 0; i < deviceByLedgerIndex.length; i++) {
            deviceByLedgerIndex[i] = lineup.device(ledger.deviceName(i));
        }
    }

    long loadKbps() {
        return loadKbps;
    }

    int size() {
        return size;
    }

    /** Behind the links of the ledger's viewers; {@link Long#MAX_VALUE} if they are not used. */
    long oldestMeasurementMs() {
        return measurements == null ? Long.MAX_VALUE : measurements.oldestMs();
    }

    Collection<Seat> edited() {
        return edited.values();
    }

    IntSet editedChannels() {
        return tallies.keySet();
    }

    /** Before a look at many of the viewers. */
    void prefetch() {
        if (!prefetched) {
            prefetched = true;
            ledger.prefetch();
            if (measurements != null) {
                measurements.prefetch();
            }
        }
    }

    /** The edited channels that nobody watches in the ledger. */
    int[] newChannels() {
        return tallies.keySet()
                .intStream()
                .filter(channel -> ledger.groups().first(channel) == Ledger.NONE)
                .toArray();
    }

    /** Counts as edited everyone whose group has a new address in the lineup. */
    void recheckAddresses() {
        for (int slot = 0; slot < ledger.size(); slot++) {
            Ladder ladder = lineup.ladder(ledger.channel(slot));
            int tier = ladder == null ? -1 : ladder.tierOf(ledger.kbps(slot));
            if (ladder != null && tier >= 0 && !ladder.hasAddressOf(tier, ledger, slot)) {
                Seat seat = seatOf(ledger.viewer(slot));
                move(seat, seat.kbps);
            }
        }
    }

    /** The viewer's seat, which may be an absent one. */
    Seat seatOf(long viewer) {
        Seat seat = edited.get(viewer);
        if (seat != null) {
            return seat;
        }
        int slot = ledger.slotOf(viewer);
        return slot == Ledger.NONE ? Seat.absent(viewer, null) : seatAt(slot, ledger.kbps(slot));
    }

    /** A new seat for a viewer of the ledger that holds {@code heldKbps}. */
    Seat seatAt(int slot, int heldKbps) {
        int link = linkAt(slot, heldKbps);
        Seat seat = new Seat(
                ledger.viewer(slot), ledger.channel(slot), ledger.rank(slot), deviceAt(slot), link, heldKbps, null);
        seat.slot = slot;
        return seat;
    }

    int linkAt(int slot, int heldKbps) {
        return measurements == null
                ? LinkState.NONE
                : measurements.asOf(ledger.viewer(slot), ledger.number(slot), heldKbps);
    }

    /** The lineup's index, or -1. */
    int deviceAt(int slot) {
        return deviceByLedgerIndex[ledger.deviceIndex(slot)];
    }

    /** The seat that a request asks for, on the slate until it is moved. */
    Seat seatFor(SiteRequest request) {
        if (request.getChannel() == 0) {
            return Seat.absent(request.getViewer(), request);
        }
        return new Seat(
                request.getViewer(),
                request.getChannel(),
                Priorities.rank(request.getPriority()),
                lineup.device(request.getDevice()),
                Measurements.isUsable(request.getOldestMeasurementMs(), nowMs) ? request.getLink() : LinkState.NONE,
                Seat.ARRIVING,
                request);
    }

    /** Gives a seat its demand, apart from any roster. */
    Demand classify(Seat seat, Ladder ladder) {
        seat.classify(ladder, precedents.demand(Demand.key(ladder, seat), ladder, seat));
        return seat.demand();
    }

    /** Puts one seat of a viewer in the place of its present one. */
    void replace(Seat present, Seat next) {
        count(present, -1);
        count(next, 1);
        edited.put(next.viewer, next);
        if (next.request != null && !next.isAbsent()) {
            tally(next.channel).addArrival(next);
        }
    }

    void move(Seat seat, int kbps) {
        move(tally(seat.channel), seat, kbps);
    }

    /** Moves a channel's viewers to their best of these tiers, and returns those that then have members. */
    int arrange(Roster roster, int tiers) {
        Tally tally = null;
        int open = 0;
        for (int i = 0; i < roster.seats.size(); i++) {
            Seat seat = roster.seats.get(i);
            int tier = seat.bestOf(tiers);
            int kbps = roster.kbps(tier);
            open |= tier == Demand.PARKED ? 0 : 1 << tier;
            if (kbps != seat.kbps) {
                tally = tally == null ? tally(seat.channel) : tally;
                move(tally, seat, kbps);
            }
        }
        return open;
    }

    /** The channel's tiers that have members. */
    int openTiers(Ladder ladder) {
        Tally tally = tallies.get(ladder.number());
        return tally == null ? ledgerTiers(ladder) : tally.openTiers(ladder);
    }

    /** The channel's tiers that had members before this draft. */
    int ledgerTiers(Ladder ladder) {
        int tiers = 0;
        Groups groups = ledger.groups();
        for (int group = groups.first(ladder.number()); group != Ledger.NONE; group = groups.next(group)) {
            tiers |= ladder.bitOf(groups.kbps(group));
        }
        return tiers;
    }

    Roster roster(Ladder ladder) {
        return new Roster(precedents, ladder, seats(ladder.number()));
    }

    List<Seat> seats(int channel) {
        Tally tally = tallies.get(channel);
        Groups groups = ledger.groups();
        int first = groups.first(channel);
        int members = 0;
        for (int group = first; group != Ledger.NONE; group = groups.next(group)) {
            members += groups.members(group);
        }
        if (ledger.isWorthPrefetching(members)) {
            prefetch();
        }
        List<Seat> seats = new ArrayList<>(members);
        for (int group = first; group != Ledger.NONE; group = groups.next(group)) {
            for (int slot = groups.firstMember(group); slot != Ledger.NONE; slot = ledger.nextMember(slot)) {
                Seat seat = tally == null ? null : edited.get(ledger.viewer(slot));
                if (seat == null) {
                    seats.add(seatAt(slot, groups.kbps(group)));
                } else if (seat.request == null) {
                    seats.add(seat);
                }
            }
        }
        if (tally != null) {
            for (Seat seat : tally.arrivals()) {
                if (seat.equals(edited.get(seat.viewer))) {
                    seats.add(seat);
                }
            }
        }
        return seats;
    }

    private void move(Tally tally, Seat seat, int kbps) {
        loadKbps += tally.add(seat.kbps, -1) + tally.add(kbps, 1);
        seat.kbps = kbps;
        edited.put(seat.viewer, seat);
    }

    private void count(Seat seat, int step) {
        if (!seat.isAbsent()) {
            size += step;
            loadKbps += tally(seat.channel).add(seat.kbps, step);
        }
    }

    private Tally tally(int channel) {
        Tally tally = tallies.get(channel);
        if (tally == null) {
            tally = new Tally(ledger.groups(), channel);
            tallies.put(channel, tally);
        }
        return tally;
    }
}
