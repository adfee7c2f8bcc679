package tv.tiercast.lab.audience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class LabClockTest {
    private final LabClock clock = new LabClock();
    private final Random random = new Random(1);
    private long localUs;
    private long trueOffsetUs;

    @Test
    void isExactOnTheRunnersMachine() {
        exchange(100, 30, 400, 0);
        assertThat(clock.offsetUs()).isZero();
    }

    @Test
    void aTenMillisecondRoundTripLeavesNoBias() {
        trueOffsetUs = -7_000_000;
        exchange(LabClock.RECENT, 5_000, 5_000, 0);
        assertThat(clock.offsetUs() - trueOffsetUs).isBetween(-100L, 100L);
    }

    @Test
    void followsDriftOfAHundredPartsPerMillion() {
        trueOffsetUs = 3_000;
        exchange(4_000, 5_000, 5_000, 25);
        assertThat(clock.offsetUs() - trueOffsetUs).isBetween(-600L, 600L);
    }

    @Test
    void aQueueInOneDirectionDoesNotMoveIt() {
        trueOffsetUs = 7_000_000;
        exchange(LabClock.RECENT, 5_000, 5_000, 0);
        exchange(200, 300_000, 5_000, 0);
        assertThat(clock.offsetUs() - trueOffsetUs).isBetween(-600L, 600L);
    }

    private void exchange(int times, long outUs, long backUs, long driftUs) {
        for (int i = 0; i < times; i++) {
            long arrivedUs = localUs + outUs + random.nextInt(1_000);
            clock.observe(localUs, arrivedUs + trueOffsetUs, arrivedUs + backUs + random.nextInt(1_000));
            localUs += 250_000;
            trueOffsetUs += driftUs;
        }
    }
}
