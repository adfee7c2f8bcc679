package tv.tiercast.core.plan.tree;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tv.tiercast.core.ledger.Ledger;

/** The room that a request must leave on the links of its way, for higher priorities that wait or were refused. */
final class KeptRoom {
    /** @param leastKbps before the request, by the last rank that keeps its tiers, from none */
    private record Link(LinkFeed feed, long claimedKbps, long reservedKbps, int tiers, LongList leastKbps) {}

    private final TreePlan plan;
    private final TreeCohort asker;
    private final List<Link> links = new ArrayList<>(0);

    /** Make it before the asker leaves its former place. The figures are by link. */
    KeptRoom(TreePlan plan, TreeCohort asker, long[] claimedKbps, long[] reservedKbps) {
        this.plan = plan;
        this.asker = asker;
        for (LinkFeed feed = asker.feed; feed != null; feed = feed.above) {
            int link = feed.link;
            if (claimedKbps[link] + reservedKbps[link] > 0) {
                long[] leastKbps = IntStream.range(-1, asker.rank)
                        .mapToLong(rank -> plan.leastKbps(link, rank))
                        .toArray();
                links.add(new Link(feed, claimedKbps[link], reservedKbps[link], feed.tiers(), LongList.of(leastKbps)));
            }
        }
    }

    /**
     * The first link on which the asker's new place takes that room, or {@link Ledger#NONE}.
     *
     * @param aboveLowest it could do with less, so the room must be there without lowering it again
     */
    int takenOn(boolean aboveLowest) {
        for (Link kept : links) {
            int link = kept.feed.link;
            long leftKbps = plan.budgetKbps(link) - kept.claimedKbps;
            boolean addsForGood = IntStream.range(-1, asker.rank)
                    .anyMatch(rank -> plan.leastKbps(link, rank) > kept.leastKbps.getLong(rank + 1));
            boolean opensGroup = aboveLowest && kept.claimedKbps > 0 && (kept.tiers >> asker.tier & 1) == 0;
            if ((addsForGood && plan.leastKbps(link, asker.rank - 1) + kept.reservedKbps > leftKbps)
                    || (opensGroup && plan.leastKbps(link, asker.rank) > leftKbps)) {
                return link;
            }
        }
        return Ledger.NONE;
    }
}
