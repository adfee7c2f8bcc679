package tv.tiercast.agent.viewer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** A viewer that takes no Ticks, as those of 0.6.0 do not. */
class ClockSyncTest {
    private final ClockSync sync = new ClockSync(new long[ClockSync.CELLS], 0);

    ClockSyncTest() {
        sync.begin();
        sync.onHello(0);
    }

    /** Its clock is slewed forward as fast as chrony can, until the lead cancels the delay. */
    @Test
    void aSlewedViewersDelayedReportsAreDatedNoLaterThanTheyWereMeasured() {
        assertDatedNoLater(measuredMs -> 900);
    }

    @Test
    void soTheyAreIfTheDelayGrowsWithTheLead() {
        assertDatedNoLater(measuredMs -> measuredMs / 12);
    }

    @Test
    void aPromptViewerReadsTheClockAgainBeforeItsReportsLoseASecond() {
        int hellos = 0;
        for (long nowMs = 1_000; nowMs <= 110_000; nowMs += 1_000) {
            assertThat(date(nowMs, nowMs)).isGreaterThan(nowMs - 900);
            if (sync.needsHello()) {
                sync.onHello(nowMs);
                hellos++;
            }
        }

        assertThat(hellos).isEqualTo(10);
    }

    private void assertDatedNoLater(LongUnaryOperator delayMsAt) {
        for (long measuredMs = 1_000; measuredMs < 20_000; measuredMs += 1_000) {
            long delayMs = delayMsAt.applyAsLong(measuredMs);
            long stampMs = measuredMs + Math.min(delayMs, measuredMs / 12);
            assertThat(date(stampMs, measuredMs + delayMs)).isLessThanOrEqualTo(measuredMs);
        }
    }

    private long date(long stampMs, long nowMs) {
        sync.follow(stampMs, false, nowMs);
        return sync.date(true, stampMs, sync.leadMs(true, stampMs, 0), nowMs);
    }
}
