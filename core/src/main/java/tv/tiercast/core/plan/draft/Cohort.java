package tv.tiercast.core.plan.draft;

import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.link.LinkState;

/**
 * One seat for all the viewers of a channel that no rule of the planner tells apart. It lasts from record to record, and a
 * draft moves it as a whole. Its {@link #slot} is that of any one member, and it has no {@link #viewer}.
 */
final class Cohort extends Seat {

    final long key;

    /** In the ledger. Those whom a draft has given seats of their own are not among its {@link #viewers}. */
    int members;

    Cohort(long key, Seat founder) {
        super(0, founder.channel, founder.rank, founder.device, founder.link, founder.heldKbps);
        this.key = key;
        this.viewers = 0;
        this.ceilingKbps = founder.ceilingKbps;
        this.waitsForLine = founder.waitsForLine;
    }

    /**
     * All that the planner reads of a viewer until it writes its move. A rule that reads more must add it here. Keys sort by
     * tier, then by priority.
     */
    static long keyOf(Draft draft, Ladder ladder, int slot, int link) {
        Ledger ledger = draft.ledger;
        int heldKbps = ledger.kbps(slot);
        int device = draft.deviceAt(slot);
        long key = (long) heldKbps << 2 | ladder.rankOf(ledger.rank(slot));
        key = key << 5 | optionCount(ladder, device, draft.ceilingAt(slot, link));
        key = key << 5 | LinkState.lossLevel(link);
        key = key << 1 | (LinkState.sharesGroup(link) ? 1 : 0);
        key = key << 1 | (draft.waitsForLineAt(slot) ? 1 : 0);
        key = key << 8 | (device + 1);
        return key << 7 | (LinkState.showsGoal(link) ? 0 : silentClaim(draft, ladder, slot, device) << 1 | 1);
    }

    /** What a viewer whose goal is unknown may be owed. */
    private static int silentClaim(Draft draft, Ladder ladder, int slot, int device) {
        if (draft.hasLapsedAt(slot)) {
            return 0;
        }
        int options = optionCount(ladder, device, draft.links.mostKbps(draft.ledger.viewer(slot)));
        return (options + 1) << 1 | (draft.ledger.isRationed(slot) ? 1 : 0);
    }

    private static int optionCount(Ladder ladder, int device, int ceilingKbps) {
        return Integer.bitCount(ladder.options(device, ceilingKbps));
    }

    /** Takes back what a draft has done to it. It must then be classified again. */
    void reset() {
        kbps = heldKbps;
        entitledKbps = heldKbps;
        barredTiers = 0;
        cause = Cause.OWN;
        viewers = members;
        edited = false;
    }
}
