package tv.tiercast.core.plan.draft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;

/** The sizes of one channel's groups in a draft. */
final class GroupSizes {
    /** Seats that requests asked for, refused ones included. */
    private List<Seat> arrivals = List.of();

    private int[] kbpsThenMembers = new int[4];
    private int length;

    GroupSizes(Groups groups, int channel) {
        for (int group = groups.first(channel); group != Ledger.NONE; group = groups.next(group)) {
            add(groups.kbps(group), groups.members(group));
        }
    }

    List<Seat> arrivals() {
        return arrivals;
    }

    void addArrival(Seat seat) {
        arrivals = arrivals.isEmpty() ? new ArrayList<>(2) : arrivals;
        if (arrivals.isEmpty() || !arrivals.get(arrivals.size() - 1).equals(seat)) {
            arrivals.add(seat);
        }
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
        return kbps * (Integer.signum(before + members) - Integer.signum(before));
    }

    int openTiers(Ladder ladder) {
        int tiers = 0;
        for (int at = 0; at < length; at += 2) {
            tiers |= kbpsThenMembers[at + 1] > 0 ? ladder.bitOf(kbpsThenMembers[at]) : 0;
        }
        return tiers;
    }
}
