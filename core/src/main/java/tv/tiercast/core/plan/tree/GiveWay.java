package tv.tiercast.core.plan.tree;

import java.util.Arrays;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.plan.solve.Levels;
import tv.tiercast.core.plan.solve.Preference;

/**
 * Makes room for one viewer in the very way that the {@code priority} promise names. {@link TreeShedding} harms fewer, but it is
 * greedy, and can miss the room where devices or max_groups tie the links together. The caller gives back what is not needed.
 */
final class GiveWay {
    private GiveWay() {}

    /** Returns whether the plan fits now, with no harm through that level. If not, the caller must undo it. */
    static boolean to(TreeCohort viewer, int keptLevel, TreePlan plan) {
        int mark = plan.mark();
        for (LinkFeed way = viewer.feed; way != null; way = way.above) {
            if (plan.floorKbps(way.link, keptLevel) > plan.budgetKbps(way.link)) {
                return false;
            }
            for (LinkFeed feed : plan.feedsOn(way.link)) {
                if (way.link == LinkTree.UPLINK && isCrowded(feed, plan)) {
                    lower(feed, viewer, keptLevel, plan);
                }
            }
            if (plan.isOver(way.link)) {
                plan.feedsOn(way.link).forEach(feed -> lower(feed, viewer, keptLevel, plan));
            }
        }
        // A shared stream takes all its boxes along.
        return Arrays.stream(plan.harmSince(mark), 0, keptLevel + 1).allMatch(harm -> harm == 0) && plan.fits();
    }

    private static boolean isCrowded(LinkFeed uplink, TreePlan plan) {
        return Integer.bitCount(uplink.tiers()) > plan.maxGroups;
    }

    /** Each falls to the next tier that the link keeps anyway, or else to its lowest, or to the slate if its level allows. */
    private static void lower(LinkFeed feed, TreeCohort viewer, int keptLevel, TreePlan plan) {
        int keptRank = keptLevel - Levels.shortfall(0);
        int kept = (keptRank < 0 ? 0 : LinkFeed.tiersThrough(feed.tiersByRank(), keptRank))
                | (feed.channel.equals(viewer.feed.channel) ? 1 << viewer.tier : 0);
        for (TreeCohort cohort : feed.behind) {
            if (cohort.rank > keptRank && cohort.tier != Preference.PARKED) {
                int below = kept & cohort.options() & ((2 << cohort.tier) - 1);
                int tier = Levels.parking(cohort.rank) > keptLevel
                        ? Preference.PARKED
                        : 31 - Integer.numberOfLeadingZeros(below | cohort.lowestOption());
                if (tier < cohort.tier) {
                    plan.move(cohort, tier, false);
                }
            }
        }
    }
}
