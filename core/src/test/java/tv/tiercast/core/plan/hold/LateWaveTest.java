package tv.tiercast.core.plan.hold;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.protocol.ledger.UplinkHold;

/** A budget is cut to 2,000 kbit/s at once, and rises to 5,000 at 10 s. Its hold is 2 s. */
class LateWaveTest {
    private static final int LATE = UplinkDamper.FIRST_LATE_RANK;

    /** What the lower priorities may spend, and since when. */
    private final Map<Long, Long> sinceMs = new LinkedHashMap<>();

    private UplinkDamper damper = new UplinkDamper(0);
    private long nowMs = 500;

    LateWaveTest() {
        damper.observe(9_000, 9_000, false, 0);
        holdUntil(2_000, 10_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {10_500, 12_500, 13_000, 14_000})
    void lowerPrioritiesWaitThreeSecondsMoreForEachRise(long secondRiseMs) {
        holdUntil(5_000, secondRiseMs);
        holdUntil(9_000, 30_000);

        assertThat(sinceMs).containsExactly(entry(5_000L, 15_000L), entry(9_000L, secondRiseMs + 5_000));
    }

    @Test
    void aSuccessorKeepsTheTimeOfEachRise() {
        riseThrice();
        takeOver(saved -> saved);
        holdUntil(9_000, 30_000);

        assertThat(sinceMs).containsExactly(entry(5_000L, 15_000L), entry(7_000L, 16_000L), entry(9_000L, 17_000L));
    }

    @Test
    void whatRelease040SavedHasOneWaveForAllRises() {
        riseThrice();
        takeOver(saved ->
                saved.toBuilder().clearLateStepKbps().clearFurtherLateWaveMs().build());
        holdUntil(9_000, 30_000);

        assertThat(sinceMs).containsExactly(entry(9_000L, 15_000L));
    }

    @Test
    void aFallLeavesEachRiseItsTimeForWhatIsLeftOfIt() {
        riseThrice();
        holdUntil(6_000, 30_000);

        assertThat(sinceMs).containsExactly(entry(5_000L, 15_000L), entry(6_000L, 16_000L));
    }

    @ParameterizedTest
    @ValueSource(longs = {11_500, 13_500})
    void aRiseThatStillWaitedWhenTheShortageEndedTakesNothingBack(long endMs) {
        holdUntil(5_000, 11_000);
        holdUntil(9_000, endMs);
        damper.observe(9_000, 2_000, false, nowMs);

        for (; nowMs < 30_000; nowMs += 500) {
            damper.observe(9_000, 2_000, true, nowMs);
            assertThat(damper.capKbps(0)).isEqualTo(9_000);
            assertThat(damper.capKbps(LATE)).isEqualTo(9_000);
        }
    }

    /** Ends when the higher priorities have all three rises, and the lower ones none. */
    private void riseThrice() {
        holdUntil(5_000, 11_000);
        holdUntil(7_000, 12_000);
        holdUntil(9_000, 14_500);
    }

    private void takeOver(UnaryOperator<UplinkHold> stored) {
        UplinkDamper successor = new UplinkDamper(0);
        successor.restore(stored.apply(damper.save()), damper.budgetKbps());
        damper = successor;
    }

    private void holdUntil(long budgetKbps, long endMs) {
        for (; nowMs < endMs; nowMs += 500) {
            long beforeKbps = damper.capKbps(LATE);
            long announcedMs = damper.nextWaveMs();
            boolean wave = damper.observe(budgetKbps, 2_000, true, nowMs);
            if (damper.capKbps(LATE) > beforeKbps) {
                assertThat(wave).isTrue();
                assertThat(announcedMs).isEqualTo(nowMs);
                sinceMs.put(damper.capKbps(LATE), nowMs);
            }
        }
    }
}
