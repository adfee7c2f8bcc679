package tv.tiercast.core.plan.ration;

import java.util.Arrays;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.plan.draft.ChannelAudience;
import tv.tiercast.core.plan.draft.Seat;

/**
 * Finds for whose sake a draft spends uplink that it need not. A group is opened if all its members have just gained it,
 * above their lowest tiers, and it is not reserved. The highest rank in it is its opener, and the others only ride along.
 */
final class Openers {
    private Openers() {}

    /** A bit for each rank that opens a group. */
    static int ranks(SurveyedDraft site) {
        int ranks = 0;
        for (int channel : site.draft.editedChannels().toIntArray()) {
            Ladder ladder = site.draft.lineup.ladder(channel);
            ranks |= ladder == null ? 0 : ranks(site.audience(ladder));
        }
        return ranks;
    }

    private static int ranks(ChannelAudience audience) {
        int[] highestRank = new int[audience.ladder.size()];
        Arrays.fill(highestRank, Priorities.COUNT);
        int gained = 0;
        int needed = 0;
        for (int i = 0; i < audience.size(); i++) {
            Seat seat = audience.seat(i);
            int tier = audience.tierOf(seat);
            if (tier >= 0) {
                highestRank[tier] = Math.min(highestRank[tier], seat.rank);
                if (seat.kbps() > seat.heldKbps
                        && Integer.lowestOneBit(seat.wish().options()) != 1 << tier) {
                    gained |= 1 << tier;
                } else {
                    needed |= 1 << tier;
                }
            }
        }
        int ranks = 0;
        for (int opened = gained & ~needed & ~audience.ladder.reserved(); opened != 0; opened &= opened - 1) {
            ranks |= 1 << highestRank[Integer.numberOfTrailingZeros(opened)];
        }
        return ranks;
    }
}
