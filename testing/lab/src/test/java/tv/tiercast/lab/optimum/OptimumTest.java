package tv.tiercast.lab.optimum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;

class OptimumTest {
    private static final Lineup LINEUP = Lineup.builtIn();
    private static final int MAX_GROUPS = 2;

    @Test
    void equalsTheBestOfAllPlansForThreeChannels() {
        SplittableRandom random = new SplittableRandom(1);
        int[] sets = IntStream.range(0, 64)
                .filter(tiers -> Integer.bitCount(tiers) <= MAX_GROUPS)
                .toArray();
        for (int trial = 0; trial < 40; trial++) {
            List<Demand> viewers =
                    Stream.generate(() -> viewer(random)).limit(9).toList();
            long budgetKbps = random.nextInt(16_000);
            long[] best = null;
            for (int pick = 0; pick < sets.length * sets.length * sets.length; pick++) {
                Map<Integer, Integer> tiers = Map.of(
                        41, sets[pick % sets.length],
                        42, sets[pick / sets.length % sets.length],
                        43, sets[pick / sets.length / sets.length]);
                long[] cost = cost(viewers, tiers);
                if (cost[8] <= budgetKbps && (best == null || Arrays.compare(cost, best) < 0)) {
                    best = cost;
                }
            }

            assertThat(cost(
                            viewers,
                            new Optimum(viewers, MAX_GROUPS).within(budgetKbps).tiersByChannel()))
                    .isEqualTo(best);
        }
    }

    private static Demand viewer(SplittableRandom random) {
        Ladder ladder = LINEUP.ladder(41 + random.nextInt(3));
        double loss = random.nextInt(4) == 0 ? 0.002 : 0;
        return Demand.of(LINEUP, ladder, random.nextInt(4), random.nextInt(3), random.nextInt(12_000), loss);
    }

    /** Parked by rank, squared shortfalls by rank, uplink. */
    private static long[] cost(List<Demand> viewers, Map<Integer, Integer> tiers) {
        long[] cost = new long[9];
        for (Demand viewer : viewers) {
            int tier = new Optimum.Plan(0, tiers).tierOf(viewer);
            double shortfall = Math.max(0, viewer.goal() - (tier < 0 ? 1 : viewer.score(tier)));
            cost[viewer.rank()] += tier < 0 ? 1 : 0;
            cost[4 + viewer.rank()] += Math.round(shortfall * shortfall * 1e9);
        }
        tiers.forEach((channel, set) -> cost[8] += IntStream.range(0, 6)
                .map(tier -> (set >> tier & 1) * LINEUP.ladder(channel).kbps(tier))
                .sum());
        return cost;
    }
}
