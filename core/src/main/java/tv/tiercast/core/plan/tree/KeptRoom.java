package tv.tiercast.core.plan.tree;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;

/** The room that a request must leave on the links of its way, for higher priorities that wait or were refused. */
final class KeptRoom {
    /**
     * @param feeds the one that the asker enters, and any that it leaves. What others free meanwhile is not its to spend
     * @param leastKbps of those before the request, by the last rank that keeps its tiers, from none
     */
    private record Link(
            int number,
            long claimedKbps,
            long reservedKbps,
            int tiers,
            List<LinkFeed> feeds,
            List<Integer> leastKbps) {}

    private final TreePlan plan;
    private final TreeCohort asker;
    private final List<Link> links = new ArrayList<>(0);

    /** Make it before the asker leaves its former place. The figures are by link. */
    KeptRoom(TreePlan plan, TreeCohort asker, @Nullable TreeCohort former, long[] claimedKbps, long[] reservedKbps) {
        this.plan = plan;
        this.asker = asker;
        for (LinkFeed feed = asker.feed; feed != null; feed = feed.above) {
            int link = feed.link;
            if (claimedKbps[link] + reservedKbps[link] > 0) {
                List<LinkFeed> feeds = Stream.concat(wayOf(asker), former == null ? Stream.empty() : wayOf(former))
                        .filter(each -> each.link == link)
                        .distinct()
                        .toList();
                List<Integer> leastKbps = IntStream.range(-1, asker.rank)
                        .mapToObj(rank -> leastKbps(feeds, rank))
                        .toList();
                links.add(new Link(link, claimedKbps[link], reservedKbps[link], feed.tiers(), feeds, leastKbps));
            }
        }
    }

    boolean isForARefusal() {
        return links.stream().anyMatch(link -> link.reservedKbps > 0);
    }

    /**
     * The first link on which the asker's new place takes that room, or {@link Ledger#NONE}.
     *
     * @param aboveLowest it could do with less, so the room must be there without lowering it again
     */
    int takenOn(boolean aboveLowest) {
        for (Link kept : links) {
            long leftKbps = plan.budgetKbps(kept.number) - kept.claimedKbps;
            boolean addsForGood = IntStream.range(-1, asker.rank)
                    .anyMatch(rank -> leastKbps(kept.feeds, rank) > kept.leastKbps.get(rank + 1));
            boolean opensGroup = aboveLowest && kept.claimedKbps > 0 && (kept.tiers >> asker.tier & 1) == 0;
            if ((addsForGood && plan.leastKbps(kept.number, asker.rank - 1) + kept.reservedKbps > leftKbps)
                    || (opensGroup && plan.leastKbps(kept.number, asker.rank) > leftKbps)) {
                return kept.number;
            }
        }
        return Ledger.NONE;
    }

    @SuppressWarnings("NullAway") // the stream ends before a null
    private static Stream<LinkFeed> wayOf(TreeCohort cohort) {
        return Stream.iterate(cohort.feed, Objects::nonNull, feed -> feed.above);
    }

    private static int leastKbps(List<LinkFeed> feeds, int rank) {
        return feeds.stream().mapToInt(feed -> feed.leastKbps(rank)).sum();
    }
}
