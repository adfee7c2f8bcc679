package tv.tiercast.core.plan.tree;

import java.util.stream.IntStream;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.plan.solve.Preference;

/**
 * Makes room for one viewer in the very way that the {@code priority} promise names. {@link TreeShedding} harms fewer, but it is
 * greedy, and can miss the room where devices or max_groups tie the links together. The caller gives back what is not needed.
 */
final class GiveWay {
    private GiveWay() {}

    /** Returns whether the plan fits now, with the ranks through this one where they were. If not, the caller must undo it. */
    static boolean to(TreeCohort viewer, int keptRank, TreePlan plan) {
        for (LinkFeed way = viewer.feed; way != null; way = way.above) {
            if (plan.leastKbps(way.link, keptRank) > plan.budgetKbps(way.link)) {
                return false;
            }
            for (LinkFeed feed : plan.feedsOn(way.link)) {
                if (way.link == LinkTree.UPLINK && isCrowded(feed, plan)) {
                    lower(feed, viewer, keptRank, plan);
                }
            }
            if (plan.isOver(way.link)) {
                plan.feedsOn(way.link).forEach(feed -> lower(feed, viewer, keptRank, plan));
            }
        }
        return IntStream.range(0, plan.tree.size()).noneMatch(plan::isOver)
                && plan.channels.stream().noneMatch(channel -> isCrowded(channel.uplink, plan));
    }

    private static boolean isCrowded(LinkFeed uplink, TreePlan plan) {
        return Integer.bitCount(uplink.tiers()) > plan.maxGroups;
    }

    /** Each falls to the next tier that the link keeps anyway, or else to its lowest. */
    private static void lower(LinkFeed feed, TreeCohort viewer, int keptRank, TreePlan plan) {
        int kept = (keptRank < 0 ? 0 : LinkFeed.tiersThrough(feed.tiersByRank(), keptRank))
                | (feed.channel.equals(viewer.feed.channel) ? 1 << viewer.tier : 0);
        for (TreeCohort cohort : feed.behind) {
            if (cohort.rank > keptRank && cohort.tier != Preference.PARKED) {
                int below = kept & cohort.wish.options() & ((2 << cohort.tier) - 1);
                int tier = 31 - Integer.numberOfLeadingZeros(below | cohort.lowestOption());
                if (tier < cohort.tier) {
                    plan.move(cohort, tier, false);
                }
            }
        }
    }
}
