package tv.tiercast.agent.viewer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import tv.tiercast.testing.OpenBug;

class ClockSyncTest {
    /** Its clock is slewed forward as fast as chrony can, until the lead cancels the delay. */
    @Test
    void aSlewedViewersDelayedReportsAreDatedNoLaterThanTheyWereMeasured() {
        assertDatedNoLater(measuredMs -> 900);
    }

    @Test
    void soTheyAreIfTheDelayGrowsWithTheLead() {
        OpenBug.breaks(
                "A clock that gains just as fast as its path slows shows no change of lateness.",
                () -> assertDatedNoLater(measuredMs -> measuredMs / 12));
    }

    private static void assertDatedNoLater(LongUnaryOperator delayMsAt) {
        ClockSync sync = new ClockSync(new long[ClockSync.CELLS], 0);
        sync.begin();
        sync.onHello(0);

        for (long measuredMs = 1_000; measuredMs < 20_000; measuredMs += 1_000) {
            long delayMs = delayMsAt.applyAsLong(measuredMs);
            long stampMs = measuredMs + Math.min(delayMs, measuredMs / 12);
            assertThat(sync.date(true, stampMs, measuredMs + delayMs)).isLessThanOrEqualTo(measuredMs);
        }
    }
}
