package tv.tiercast.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.Seeds;

/** Budget and priority on every link. {@code -Dseeds=N -Dseed=FIRST} plays other seeds, and {@code -Dstory} describes a failure. */
class TreeFuzzTest {
    private static final long FIRST = Long.getLong("seed", 0);
    private static final long SEEDS = Long.getLong("seeds", 400);

    @Test
    void everyRecordKeepsBudgetAndPriorityOnEveryLink() {
        LongAdder lowerings = new LongAdder();
        LongAdder refusals = new LongAdder();

        Map<Long, String> findings = Seeds.findings(FIRST, SEEDS, seed -> {
            FuzzedTree fuzzed = new FuzzedTree(seed, 24);
            fuzzed.play();
            lowerings.add(fuzzed.lowerings);
            refusals.add(fuzzed.refusals);
        });

        assertThat(findings.values().stream().limit(12))
                .as("%d findings", findings.size())
                .isEmpty();
        assertThat(lowerings.sum()).isGreaterThan(3 * SEEDS);
        assertThat(refusals.sum()).isGreaterThan(SEEDS);
    }

    /** In two, a higher priority's ride kept a request out. In the last, one viewer's gain hid its equal's loss to a request. */
    @ParameterizedTest
    @ValueSource(longs = {2414, 8215, 4606})
    void seedsThatHaveFailed(long seed) {
        new FuzzedTree(seed, 24).play();
    }

    /** The promise has lower priorities give way by a fixed rule, since the best way is a knapsack when two links are full. */
    @Test
    void hardlyAnyoneCouldGainByAnotherWayOfLoweringOthers() {
        LongAdder belowGoal = new LongAdder();
        LongAdder couldGain = new LongAdder();

        Map<Long, String> findings = Seeds.findings(FIRST, SEEDS, seed -> {
            FuzzedTree fuzzed = new FuzzedTree(seed, 8);
            fuzzed.play();
            TreeOracle oracle = fuzzed.tree.oracle();
            for (int viewer = 0; viewer < oracle.tiers.length; viewer++) {
                belowGoal.add(
                        oracle.tiers[viewer] != Judge.PARKED && oracle.judge.shortfall(viewer, oracle.tiers[viewer]) > 0
                                ? 1
                                : 0);
                couldGain.add(oracle.couldGainAtAll(viewer) ? 1 : 0);
            }
        });

        System.out.printf("Of %s viewers below their goal, %s could gain%n", belowGoal, couldGain);
        assertThat(findings.values().stream().limit(12))
                .as("%d findings", findings.size())
                .isEmpty();
        assertThat(couldGain.sum()).isLessThanOrEqualTo(belowGoal.sum() / 100);
    }
}
