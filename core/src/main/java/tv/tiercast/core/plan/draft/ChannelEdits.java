package tv.tiercast.core.plan.draft;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import tv.tiercast.core.ledger.Charges;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;

/** What a draft has changed in one channel: the sizes of its groups, and who has a seat of its own. */
final class ChannelEdits {
    private final int channel;
    private final Charges charges;
    private List<Seat> singles = List.of();

    private int[] kbpsThenMembers = new int[4];
    private int length;
    private boolean moved;
    private IntList vacated = IntList.of();

    ChannelEdits(Groups groups, int channel, Charges charges) {
        this.channel = channel;
        this.charges = charges;
        for (int group = groups.first(channel); group != Ledger.NONE; group = groups.next(group)) {
            add(groups.kbps(group), groups.members(group));
        }
    }

    /** The seats that the draft has given to single viewers, with those that it has since replaced. */
    List<Seat> singles() {
        return singles;
    }

    void addSingle(Seat seat) {
        if (!seat.listed) {
            seat.listed = true;
            singles = singles.isEmpty() ? new ArrayList<>(2) : singles;
            singles.add(seat);
        }
    }

    /** Takes the slot of a viewer that has a seat of its own, and still counts in its cohort. */
    void addVacated(int slot) {
        vacated = vacated.isEmpty() ? new IntArrayList(2) : vacated;
        vacated.add(slot);
    }

    void takeVacated(IntConsumer action) {
        IntList taken = vacated;
        vacated = IntList.of();
        taken.forEach(action);
    }

    /** Whether the draft has done more here than take viewers away. */
    boolean placesAnyone() {
        return moved || !singles.isEmpty();
    }

    /** Moves viewers between two groups, and returns what that does to the load. */
    int move(int fromKbps, int toKbps, int viewers) {
        moved = true;
        return add(fromKbps, -viewers) + add(toKbps, viewers);
    }

    /** Changes a group's size, and returns what that does to the load. */
    int add(int kbps, int members) {
        int at = 0;
        while (at < length && kbpsThenMembers[at] != kbps) {
            at += 2;
        }
        if (at == length) {
            if (length == kbpsThenMembers.length) {
                kbpsThenMembers = Arrays.copyOf(kbpsThenMembers, 2 * length);
            }
            kbpsThenMembers[at] = kbps;
            length += 2;
        }
        int before = kbpsThenMembers[at + 1];
        kbpsThenMembers[at + 1] += members;
        return charges.costKbps(channel, kbps) * (Integer.signum(before + members) - Integer.signum(before));
    }

    int openTiers(Ladder ladder) {
        int tiers = 0;
        for (int at = 0; at < length; at += 2) {
            tiers |= kbpsThenMembers[at + 1] > 0 ? ladder.bitOf(kbpsThenMembers[at]) : 0;
        }
        return tiers;
    }
}
