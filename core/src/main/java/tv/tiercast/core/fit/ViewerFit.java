package tv.tiercast.core.fit;

import tv.tiercast.core.ledger.Copies;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.quality.Quality;

/**
 * How one viewer fares at present, and what keeps it from its goal.
 *
 * @param goalKbps the lowest tier that would put it at its goal; 0 if it is there, or has no tier to play
 */
public record ViewerFit(double score, double goal, Obstacle obstacle, int goalKbps) {
    /** Scores within this of the goal count as reaching it. */
    private static final double ROUNDING = 1e-6;

    public enum Obstacle {
        NONE,
        /** The configuration has no tier of its channel that its device can play. */
        NO_TIER,
        /** Nobody knows whether its link could carry more. */
        UNMEASURED,
        /** The budget has no room for a group that would put it at its goal. */
        BUDGET,
        /** Its channel already has {@code max_groups} groups. */
        GROUP_LIMIT,
        /** There is room, and the move is yet to come. */
        DELAY
    }

    public static ViewerFit of(Lineup catalog, Ledger ledger, int slot, int link) {
        Lineup lineup = catalog.under(ledger.budget());
        Ladder ladder = lineup.ladder(ledger.channel(slot));
        int device = lineup.device(ledger.device(slot));
        double minScore = lineup.minScore(lineup.rankAt(ledger, slot));
        if (ladder == null || ladder.playable(device) == 0) {
            return new ViewerFit(Quality.WORST, minScore, Obstacle.NO_TIER, 0);
        }
        double loss = loss(link);
        int options = ladder.options(device, LinkState.ceilingKbps(link));
        boolean showing = (ladder.playable(device) & ladder.bitOf(ledger.kbps(slot))) != 0;
        double score = showing ? ladder.score(device, ladder.tierOf(ledger.kbps(slot)), loss) : Quality.WORST;
        double goal = ladder.goal(device, options, loss, minScore);
        if (showing && reaches(score, goal)) {
            return new ViewerFit(score, goal, Obstacle.NONE, 0);
        }
        int goalKbps = 0;
        boolean carried = false;
        for (int tier = ladder.size() - 1; tier >= 0; tier--) {
            if ((options & 1 << tier) != 0 && reaches(ladder.score(device, tier, loss), goal)) {
                goalKbps = ladder.kbps(tier);
                boolean open = ledger.carriesFor(slot, LinkTree.UPLINK, goalKbps);
                carried |= open && shortLink(lineup, ledger, slot, goalKbps) == Ledger.NONE;
            }
        }
        Obstacle obstacle;

        if (!LinkState.isFresh(link) && !ledger.isRationed(slot)) {
            obstacle = Obstacle.UNMEASURED;
        } else if (carried) {
            obstacle = Obstacle.DELAY;
        } else if (shortLink(lineup, ledger, slot, goalKbps) != Ledger.NONE) {
            obstacle = Obstacle.BUDGET;
        } else {
            boolean atLimit = ledger.groups().carried(ladder.number()) >= lineup.maxGroups();
            obstacle = atLimit ? Obstacle.GROUP_LIMIT : Obstacle.DELAY;
        }
        return new ViewerFit(score, goal, obstacle, goalKbps);
    }

    /** The link on a viewer's way that lacks the most room for a tier of its channel; or {@link Ledger#NONE}. */
    public static int shortLink(Lineup lineup, Ledger ledger, int slot, int kbps) {
        int channel = ledger.channel(slot);
        int replacedKbps = ledger.copy(slot) == Copies.MULTICAST ? 0 : ledger.kbps(slot);
        int shortest = Ledger.NONE;
        long mostLackedKbps = 0;
        for (int link = ledger.link(slot);
                link != Ledger.NONE;
                link = ledger.tree().parent(link)) {
            int costKbps = link == LinkTree.UPLINK
                    ? lineup.charges().costKbps(channel, kbps)
                    : lineup.charges().wholeKbps(channel, kbps) - replacedKbps;
            long lackedKbps = costKbps - roomKbps(ledger.budgetKbps(link), ledger.loadKbps(link));
            if (lackedKbps > mostLackedKbps && !ledger.carriesFor(slot, link, kbps)) {
                shortest = link;
                mostLackedKbps = lackedKbps;
            }
        }
        return shortest;
    }

    static boolean hasTier(Lineup lineup, Ledger ledger, int slot) {
        Ladder ladder = lineup.under(ledger.budget()).ladder(ledger.channel(slot));
        int device = lineup.device(ledger.device(slot));
        return ladder != null && device >= 0 && ladder.playable(device) != 0;
    }

    public static boolean reaches(double score, double goal) {
        return score >= goal - ROUNDING;
    }

    /** As a fraction. */
    public static double loss(int link) {
        return LinkState.lossPpm(link) / 1e6;
    }

    /** What a link has free, less the hundredth of its budget that a site may hold back. */
    static long roomKbps(long budgetKbps, long loadKbps) {
        return Math.max(0, budgetKbps - budgetKbps / 100 - loadKbps);
    }
}
