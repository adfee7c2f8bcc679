package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;

/** A live site with a small tree, some time after cuts, against an exact solver. {@code -Dseeds=N} runs more. */
class TreeOptimalityTest {
    private static final Lineup LINEUP = Lineup.of(BuiltIn.network(30));
    private static final long SEEDS = Long.getLong("seeds", 8);

    enum Cut {
        RING,
        BRANCHES,
        BOTH
    }

    @ParameterizedTest
    @EnumSource(Cut.class)
    void theShareAtGoalIsWithinTwoPointsOfTheOptimums(Cut cut) {
        List<double[]> gaps = LongStream.range(0, SEEDS)
                .parallel()
                .mapToObj(seed -> gaps(cut, seed))
                .toList();

        DoubleSummaryStatistics points =
                gaps.stream().mapToDouble(gap -> gap[0]).summaryStatistics();
        DoubleSummaryStatistics score = gaps.stream().mapToDouble(gap -> gap[1]).summaryStatistics();
        System.out.printf(
                "%s: points behind, mean %.2f, from %.1f to %.1f; further shortfall, mean %.4f, worst %.4f%n",
                cut, points.getAverage(), points.getMin(), points.getMax(), score.getAverage(), score.getMax());
        assertThat(points.getAverage()).isLessThanOrEqualTo(2);
        assertThat(score.getAverage()).isLessThanOrEqualTo(0.02);
    }

    /** How far the site is behind in its share at goal, and in its mean shortfall. */
    private static double[] gaps(Cut cut, long seed) {
        TreeSite tree = TreeSite.ring(LINEUP, seed, 3, 100);
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        Map<String, Long> readings = new LinkedHashMap<>();
        for (String link :
                cut == Cut.RING ? List.of("") : cut == Cut.BRANCHES ? List.of("b0", "b1") : List.of("b0", "b1", "")) {
            readings.put(link, (long) (tree.loadKbps(link) * (0.3 + 0.6 * random.nextDouble())));
        }
        readings.forEach(tree::read);
        tree.site.run(30_000);

        TreeOracle oracle = tree.oracle();
        ExactSolver exact = new ExactSolver(oracle.judge, oracle.budgetsKbps, oracle.ways::get);
        IntStream.range(0, ExactSolver.LOAD).forEach(exact::minimise);
        int[] best = IntStream.range(0, oracle.tiers.length)
                .map(viewer -> oracle.judge.ladder(viewer).tierOf(exact.kbps(viewer)))
                .toArray();
        assertThat(oracle.fits(best)).isTrue();
        return new double[] {
            oracle.percentAtGoal(best) - oracle.percentAtGoal(oracle.tiers),
            IntStream.range(0, best.length)
                    .mapToDouble(viewer -> oracle.judge.shortfall(viewer, oracle.tiers[viewer])
                            - oracle.judge.shortfall(viewer, best[viewer]))
                    .average()
                    .orElseThrow()
        };
    }
}
