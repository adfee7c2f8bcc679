package tv.tiercast.core.ledger;

import java.util.Arrays;
import tv.tiercast.protocol.ledger.Reason;

/** A ledger's viewers, in dense slots, each on the doubly linked member list of its group. */
final class Members {
    private static final int NONE = Ledger.NONE;

    // One row of longs and one of ints per slot, so that a viewer costs no object.
    static final int VIEWER = 0;
    static final int NUMBER = 1;
    static final int REQUEST_KEY = 2;
    static final int LONGS = 3;

    static final int GROUP = 0;
    static final int NEXT = 1;
    static final int PREVIOUS = 2;
    static final int TRAITS = 3;
    static final int INTS = 4;

    final TicketTerms tickets;

    private final Groups groups;
    private ViewerIndex slots;
    /** Copies share the index until one of them gains or loses a viewer, which a fallback's never does. */
    private boolean sharesSlots;

    private long[] longs;
    private int[] ints;
    private int parked;
    private int rationed;

    Members(Groups groups, int expected) {
        this.groups = groups;
        tickets = new TicketTerms();
        longs = new long[capacityFor(expected) * LONGS];
        ints = new int[capacityFor(expected) * INTS];
        slots = new ViewerIndex(expected);
        slots.defaultReturnValue(NONE);
    }

    /** A copy, whose {@code groups} are a copy of the original's. */
    Members(Members original, Groups groups) {
        this.groups = groups;
        tickets = new TicketTerms(original.tickets);
        slots = original.slots;
        sharesSlots = true;
        original.sharesSlots = true;
        int capacity = capacityFor(size());
        longs = Arrays.copyOf(original.longs, capacity * LONGS);
        ints = Arrays.copyOf(original.ints, capacity * INTS);
        parked = original.parked;
        rationed = original.rationed;
    }

    private static int capacityFor(int viewers) {
        return viewers + viewers / 64 + 8;
    }

    static int traits(int rank, int reason, boolean rationed, int device) {
        return device << 11 | (rationed ? 1 << 10 : 0) | (reason & 0xff) << 2 | rank;
    }

    /** What 0.1.0 stored marks nobody as rationed, so the reason stands in for the mark. */
    static boolean isForBudget(int reason) {
        return reason == Reason.BUDGET_VALUE || reason == Reason.PRIORITY_VALUE;
    }

    static boolean isRationed(int traits) {
        return (traits >>> 10 & 1) != 0;
    }

    static int rankOf(int traits) {
        return traits & 3;
    }

    static int reasonOf(int traits) {
        return traits >>> 2 & 0xff;
    }

    static int deviceOf(int traits) {
        return traits >>> 11;
    }

    int size() {
        return slots.size();
    }

    int parked() {
        return parked;
    }

    int rationed() {
        return rationed;
    }

    int slotOf(long viewer) {
        return slots.get(viewer);
    }

    long longAt(int slot, int column) {
        return longs[slot * LONGS + column];
    }

    int intAt(int slot, int column) {
        return ints[slot * INTS + column];
    }

    /** A new slot that is in no group yet; {@link #place} must follow. */
    int add(long viewer) {
        int slot = size();
        if (slot * INTS == ints.length) {
            int capacity = slot + slot / 2;
            longs = Arrays.copyOf(longs, capacity * LONGS);
            ints = Arrays.copyOf(ints, capacity * INTS);
        }
        ownSlots().put(viewer, slot);
        longs[slot * LONGS + VIEWER] = viewer;
        ints[slot * INTS + GROUP] = NONE;
        return slot;
    }

    void place(int slot, int channel, int kbps, long address, int source, int traits, long number, long requestKey) {
        int former = intAt(slot, GROUP);
        int formerRank = rankOf(intAt(slot, TRAITS));
        if (former != NONE) {
            unlink(slot);
        }
        int group = groups.enter(channel, kbps, address, source, rankOf(traits));
        longs[slot * LONGS + NUMBER] = number;
        longs[slot * LONGS + REQUEST_KEY] = requestKey;
        ints[slot * INTS + GROUP] = group;
        ints[slot * INTS + TRAITS] = traits;
        connect(group, slot, groups.firstMember(group));
        connect(group, NONE, slot);
        count(slot, 1);
        // Last, so that a channel's only viewer changes tier without the channel leaving the index and entering again.
        if (former != NONE) {
            groups.leave(former, formerRank);
        }
    }

    /** Ignores a viewer that is not here. */
    void setRationed(long viewer, boolean isRationed) {
        int slot = slotOf(viewer);
        if (slot != NONE) {
            count(slot, -1);
            ints[slot * INTS + TRAITS] = (intAt(slot, TRAITS) & ~(1 << 10)) | (isRationed ? 1 << 10 : 0);
            count(slot, 1);
        }
    }

    /** The last slot's viewer takes over the freed slot. */
    void remove(int slot) {
        unlink(slot);
        groups.leave(intAt(slot, GROUP), rankOf(intAt(slot, TRAITS)));
        ownSlots().remove(longAt(slot, VIEWER));
        int last = size();
        if (slot != last) {
            System.arraycopy(longs, last * LONGS, longs, slot * LONGS, LONGS);
            System.arraycopy(ints, last * INTS, ints, slot * INTS, INTS);
            tickets.copy(last, slot);
            slots.put(longAt(slot, VIEWER), slot);
            connect(intAt(slot, GROUP), intAt(slot, PREVIOUS), slot);
            connect(intAt(slot, GROUP), slot, intAt(slot, NEXT));
        }
    }

    int prefetch() {
        return slots.prefetch() + Prefetch.of(ints) + Prefetch.of(longs);
    }

    long[] copyLongs() {
        return Arrays.copyOf(longs, size() * LONGS);
    }

    int[] copyInts() {
        return Arrays.copyOf(ints, size() * INTS);
    }

    private ViewerIndex ownSlots() {
        if (sharesSlots) {
            slots = slots.copy();
            sharesSlots = false;
        }
        return slots;
    }

    private void unlink(int slot) {
        count(slot, -1);
        connect(intAt(slot, GROUP), intAt(slot, PREVIOUS), intAt(slot, NEXT));
    }

    private void count(int slot, int step) {
        if (groups.kbps(intAt(slot, GROUP)) == 0) {
            parked += step;
        } else if (isRationed(intAt(slot, TRAITS))) {
            rationed += step;
        }
    }

    private void connect(int group, int before, int after) {
        if (before == NONE) {
            groups.setFirstMember(group, after);
        } else {
            ints[before * INTS + NEXT] = after;
        }
        if (after != NONE) {
            ints[after * INTS + PREVIOUS] = before;
        }
    }
}
