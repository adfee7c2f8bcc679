package tv.tiercast.core.plan.tree;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.plan.solve.Preference;
import tv.tiercast.protocol.ledger.Reservation;

/** The room on each link that lower priorities must leave, since a higher one waits for it. */
final class TreeClaims {
    private final TreePlan plan;

    TreeClaims(TreePlan plan) {
        this.plan = plan;
    }

    /**
     * What the ranks above one would take of each link, if no hold ran and the silent were measured. A viewer that would lose the
     * room to its equals still has a claim against lower priorities. It leaves the plan as it is.
     */
    long[] aboveKbps(int rank) {
        long[] claimsKbps = new long[plan.tree.size()];
        if (rank > 0) {

            int mark = plan.mark();
            long[] beforeKbps = new long[claimsKbps.length];
            Arrays.setAll(beforeKbps, link -> plan.leastKbps(link, rank - 1));
            TreeRaising raising = TreeRaising.ofClaims(plan);
            plan.countClaims(true);
            for (int higher = 0; higher < rank; higher++) {
                addLargestSteps(higher, claimsKbps);
            }
            for (int higher = 0; higher < rank; higher++) {
                raising.offer(higher, plan.channels, LinkRoom.ALL);
            }
            Arrays.setAll(
                    claimsKbps, link -> Math.max(claimsKbps[link], plan.leastKbps(link, rank - 1) - beforeKbps[link]));
            plan.undo(mark);
            plan.countClaims(false);
        }
        return claimsKbps;
    }

    /** Notes what each cohort of a rank waits for, and raises each link's claim to the most that any one viewer has room to add there. */
    private void addLargestSteps(int rank, long[] claimsKbps) {
        long[] roomKbps = new long[claimsKbps.length];
        Arrays.setAll(roomKbps, link -> plan.budgetKbps(link) - plan.leastKbps(link, rank));
        for (FedChannel channel : plan.channels) {
            for (TreeCohort cohort : channel.uplink.behind) {
                boolean claims = cohort.rank == rank && !cohort.gone && cohort.tier != Preference.PARKED;
                // A dearer tier that is no better than one which has room is not waited for.
                int reached = cohort.tier;
                if (cohort.rank == rank) {
                    cohort.awaited = claims ? awaited(cohort, roomKbps) : 0;
                }
                for (int rest = claims ? cohort.wish.betterThan(reached) & cohort.options() : 0;
                        rest != 0;
                        rest &= rest - 1) {
                    int tier = Integer.numberOfTrailingZeros(rest);
                    if (cohort.wish.penalty(tier) < cohort.wish.penalty(reached)
                            && addStep(cohort, tier, cohort.feed, roomKbps, claimsKbps)) {
                        reached = tier;
                    }
                }
            }
        }
    }

    /**
     * Its own tiers, and the better ones that would have room now if its whole channel followed it. Room that only another viewer's
     * raise would make is not waited for yet.
     */
    private static int awaited(TreeCohort cohort, long[] roomKbps) {
        int tiers = (2 << cohort.tier) - 1;
        int reached = cohort.tier;
        for (int rest = cohort.wish.betterThan(reached) & cohort.options(); rest != 0; rest &= rest - 1) {
            int tier = Integer.numberOfTrailingZeros(rest);
            boolean fits = cohort.wish.penalty(tier) < cohort.wish.penalty(reached);
            for (LinkFeed feed = cohort.feed; fits && feed != null; feed = feed.above) {
                fits = feed.costKbps(1 << tier) - feed.leastKbps(cohort.rank) <= roomKbps[feed.link];
            }
            tiers |= fits ? 1 << tier : 0;
            reached = fits ? tier : reached;
        }
        return tiers;
    }

    /** Returns whether the step has room from that feed up. Only then does it count. */
    private static boolean addStep(TreeCohort cohort, int tier, LinkFeed feed, long[] roomKbps, long[] claimsKbps) {
        int addedKbps = feed.addedKbps(cohort, tier);
        if (addedKbps > roomKbps[feed.link]
                || (feed.above != null && !addStep(cohort, tier, feed.above, roomKbps, claimsKbps))) {
            return false;
        }
        claimsKbps[feed.link] = Longs.max(claimsKbps[feed.link], addedKbps, feed.addedBesideAllKbps(cohort, tier));
        return true;
    }

    /** What the requests that were lately refused for budget would take. One that cannot fit anyway keeps nothing. */
    long[] reservedKbps(List<Reservation> refused, Lineup lineup) {
        long[] reservedKbps = new long[plan.tree.size()];
        Set<List<Integer>> paid = new HashSet<>();
        for (Reservation reservation : refused) {
            Ladder ladder = lineup.ladder(reservation.getChannel());
            int link = plan.tree.named(reservation.getLastLink());
            if (ladder == null || link == Ledger.NONE) {
                continue;
            }
            int lowest = Integer.lowestOneBit(ladder.playable(lineup.device(reservation.getDevice())));
            List<LinkFeed> lacking = new ArrayList<>();
            for (LinkFeed feed = plan.feed(ladder, link); feed != null; feed = feed.above) {
                if ((feed.withPictures(0, null) & lowest) == 0) {
                    lacking.add(feed);
                }
            }
            if (lacking.stream().allMatch(feed -> feed.costKbps(lowest) <= plan.budgetKbps(feed.link))) {
                for (LinkFeed feed : lacking) {
                    reservedKbps[feed.link] +=
                            paid.add(List.of(feed.link, ladder.number(), lowest)) ? feed.costKbps(lowest) : 0;
                }
            }
        }
        return reservedKbps;
    }
}
