package tv.tiercast.lab.optimum;

import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;

/**
 * One viewer at one moment, on its true link.
 *
 * @param rank its priority, 0 the highest
 * @param options its tiers, as bits
 * @param loss loss events per packet
 */
public record Demand(Ladder ladder, int rank, int device, int options, double loss, double goal) {
    public static Demand of(Lineup lineup, Ladder ladder, int rank, int device, int linkKbps, double loss) {
        int options = ladder.options(device, linkKbps);
        return new Demand(
                ladder, rank, device, options, loss, ladder.goal(device, options, loss, lineup.minScore(rank)));
    }

    public double score(int tier) {
        return ladder.score(device, tier, loss);
    }

    /** Its best-scoring option among the carried tiers, or -1 if it has none. */
    public int bestOf(int carried) {
        int best = -1;
        for (int rest = options & carried; rest != 0; rest &= rest - 1) {
            int tier = Integer.numberOfTrailingZeros(rest);
            if (best < 0 || score(tier) > score(best)) {
                best = tier;
            }
        }
        return best;
    }
}
