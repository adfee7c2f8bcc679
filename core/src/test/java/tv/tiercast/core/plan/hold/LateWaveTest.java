package tv.tiercast.core.plan.hold;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.testing.KnownBug;

/** A budget is cut to 2,000 kbit/s at 1 s, rises to 5,000 at 10 s, and later to 9,000. */
class LateWaveTest {
    @Test
    void lowerPrioritiesWaitThreeSecondsMoreForEachRise() {
        assertThat(lateWaitMs(14_000)).isEqualTo(5_000);
    }

    @Test
    @KnownBug("A rise that follows another within 3 s reaches the lower priorities with the first")
    void alsoForOneThatSoonFollowsAnother() {
        assertThat(lateWaitMs(12_500)).isEqualTo(5_000);
    }

    private static long lateWaitMs(long secondRiseMs) {
        UplinkDamper damper = new UplinkDamper(0);
        damper.observe(9_000, 9_000, false, 0);
        long nowMs = 500;
        do {
            nowMs += 500;
            damper.observe(nowMs < 10_000 ? 2_000 : nowMs < secondRiseMs ? 5_000 : 9_000, 2_000, true, nowMs);
        } while (damper.capKbps(UplinkDamper.FIRST_LATE_RANK) < 9_000 && nowMs < 60_000);
        return nowMs - secondRiseMs;
    }
}
