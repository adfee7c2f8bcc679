package tv.tiercast.core.plan.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.protocol.ledger.Reservation;

/** The room on each link that lower priorities must leave, since a higher one waits for it. */
final class TreeClaims {
    private final TreePlan plan;
    private final TreeShedding shedding;

    TreeClaims(TreePlan plan, TreeShedding shedding) {
        this.plan = plan;
        this.shedding = shedding;
    }

    /**
     * What the ranks above one would take of each link, if no hold ran and the silent were measured. A viewer that would lose the
     * room to its equals still has a claim against lower priorities. It leaves the plan as it is.
     */
    long[] aboveKbps(int rank) {
        long[] claimsKbps = new long[plan.tree.size()];
        if (rank > 0) {
            int level = Levels.shortfall(rank - 1);
            int mark = plan.mark();
            long[] beforeKbps = plan.floorsKbps(level);
            TreeRaising raising = new TreeRaising(plan, shedding);
            plan.countClaims(true);
            for (int higher = 0; higher < rank; higher++) {
                raising.offer(higher, plan.channels, LinkRoom.ALL);
            }
            Arrays.setAll(
                    claimsKbps,
                    link -> Math.max(raising.largestStepKbps(link), plan.floorKbps(link, level) - beforeKbps[link]));
            plan.undo(mark);
            plan.countClaims(false);
        }
        return claimsKbps;
    }

    /** What the requests that were lately refused for budget would take. One that cannot fit anyway keeps nothing. */
    long[] reservedKbps(List<Reservation> refused, Lineup lineup) {
        long[] reservedKbps = new long[plan.tree.size()];
        Set<LinkFeed> paid = new HashSet<>();
        for (Reservation reservation : refused) {
            Ladder ladder = lineup.ladder(reservation.getChannel());
            int link = plan.tree.named(reservation.getLastLink());
            if (ladder == null || link == Ledger.NONE) {
                continue;
            }
            int lowest = Integer.lowestOneBit(ladder.playable(lineup.device(reservation.getDevice())));
            List<LinkFeed> lacking = new ArrayList<>();
            for (LinkFeed feed = plan.feed(ladder, link); feed != null && feed.tiers() == 0; feed = feed.above) {
                lacking.add(feed);
            }
            if (lacking.stream().allMatch(feed -> feed.costKbps(lowest) <= plan.budgetKbps(feed.link))) {
                for (LinkFeed feed : lacking) {
                    reservedKbps[feed.link] += paid.add(feed) ? feed.costKbps(lowest) : 0;
                }
            }
        }
        return reservedKbps;
    }
}
